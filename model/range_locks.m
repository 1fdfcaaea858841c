-- An exhaustive model, for rumur, of range locks (L5 to L8) and write combining (T7) on one block. A holder
-- obtains a lock and writes once under it, another node writes once after a token round, and a reader repairs.
--
-- As in reconfiguration.m, a request and its reply are one step. That model checks installs, fences and suspect
-- blocks, so here the members of an epoch install it in one step. A removed replica keeps serving its old epoch.

const
  MAX_EPOCH: 2;
  MAX_RESTARTS: 1;

  -- model/check disables each of these in turn, and expects a counterexample.
  L5_TOKEN_ORDER: true;
  L6_REVOCATION: true;
  L6_SECOND_PROBE: true;
  L7_LOCK_CHECK: true;
  L8_RECORD_REPAIRS: true;
  L8_COMPLETE_RECORD: true;
  L8_ERASE_AT_REJOIN: true;
  T7_HIGHER_VERSION: true;

  TOKENS_PER_EPOCH: 3;

type
  TargetId: 0..2;
  Epoch: 0..MAX_EPOCH;
  Version: 0..MAX_EPOCH * TOKENS_PER_EPOCH;  -- 0 is "never written".
  TargetSet: array [TargetId] of boolean;

  GroupRecord: record
    members: TargetSet;
    in_sync: TargetSet;
    owner: TargetId;
  end;

  Target: record
    version: Version;
    epoch: Epoch;  -- 0 after a restart.
    token_count: 0..TOKENS_PER_EPOCH;
    is_lock_held: boolean;
    last_lock_token: Version;
    has_record: boolean;  -- It installed the lock, and has been a member and running since.
    has_received: boolean;
    is_copy_complete: boolean;
  end;

  -- One round of requests to all replicas of one epoch (C1).
  Round: record
    epoch: Epoch;
    waits_for: TargetSet;
  end;

var
  targets: array [TargetId] of Target;
  groups: array [1..MAX_EPOCH] of GroupRecord;
  epoch: 1..MAX_EPOCH;
  restart_count: 0..MAX_RESTARTS;
  holder: record
    phase: enum { HOLDER_IDLE, HOLDER_INSTALL, HOLDER_READY, HOLDER_WRITE, HOLDER_KEPT, HOLDER_REPEATED, HOLDER_DONE };
    round: Round;
    version: Version;  -- The token of the lock is one less.
    is_stale: boolean;  -- A higher version was sent before the write began.
    is_received: boolean;
    is_never_held: boolean;
  end;
  other: record
    phase: enum { OTHER_IDLE, OTHER_TOKEN, OTHER_SECOND_PROBE, OTHER_WRITE, OTHER_DONE };
    round: Round;
    version: Version;
    owner_lock_token: Version;
    lowest_lock_token: Version;
  end;
  reader: record
    round: Round;
    version: Version;  -- 0 while idle.
  end;
  -- For the assertions only.
  visible_version: Version;
  is_locked_write_visible: boolean;

procedure start_round(var round: Round; round_epoch: Epoch);
begin
  round.epoch := round_epoch;
  round.waits_for := groups[round_epoch].members;
end;

function can_answer(target: TargetId; round: Round): boolean;
begin
  return round.waits_for[target] & targets[target].epoch = round.epoch;
end;

function is_complete(round: Round): boolean;
begin
  return forall target: TargetId do !round.waits_for[target] end;
end;

function issue_tokens(var target: Target; count: 1..2): Version;
begin
  target.token_count := target.token_count + count;
  return (target.epoch - 1) * TOKENS_PER_EPOCH + target.token_count - count + 1;
end;

procedure apply_write(var target: Target; version: Version; is_recorded: boolean);
begin
  if version > target.version then target.version := version; end;
  if version != 0 & version = holder.version & is_recorded then target.has_received := true; end;
end;

procedure reveal_version(version: Version);
begin
  if version > visible_version then visible_version := version; end;
  if version = holder.version then is_locked_write_visible := true; end;
end;

startstate begin
  clear targets;
  clear groups;
  clear holder;
  clear other;
  clear reader;
  for target: 0..1 do
    groups[1].members[target] := true;
    groups[1].in_sync[target] := true;
    targets[target].epoch := 1;
  end;
  epoch := 1;
  restart_count := 0;
  visible_version := 0;
  is_locked_write_visible := false;
end;

-- The holder ---------------------------------------------------------------------------------------------

rule "owner grants the lock" holder.phase = HOLDER_IDLE & targets[0].epoch = 1 ==> begin
  holder.version := issue_tokens(targets[0], 2) + 1;
  holder.phase := HOLDER_INSTALL;
  start_round(holder.round, 1);
end;

ruleset id: TargetId do
  rule "replica installs the lock"
    holder.phase = HOLDER_INSTALL & can_answer(id, holder.round)
    & (holder.version - 1 > targets[id].last_lock_token | !L5_TOKEN_ORDER)
  ==> begin
    targets[id].is_lock_held := true;
    targets[id].last_lock_token := holder.version - 1;
    targets[id].has_record := true;
    holder.round.waits_for[id] := false;
    if is_complete(holder.round) then holder.phase := HOLDER_READY; end;
  end;
end;

procedure send_locked_write(round_epoch: Epoch);
begin
  start_round(holder.round, round_epoch);
  holder.is_received := false;
  holder.is_never_held := false;
end;

rule "holder begins its write" holder.phase = HOLDER_READY ==> begin
  holder.is_stale := other.phase = OTHER_WRITE | other.phase = OTHER_DONE ? other.version > holder.version : false;
  holder.phase := HOLDER_WRITE;
  send_locked_write(1);
end;

-- In the same epoch, this stands for lost replies.
rule "holder resends" holder.phase = HOLDER_WRITE | holder.phase = HOLDER_KEPT ==> begin
  send_locked_write(epoch);
end;

ruleset id: TargetId do alias target: targets[id] do
  rule "replica answers the locked write" holder.phase = HOLDER_WRITE & can_answer(id, holder.round) ==> begin
    if target.is_lock_held | !L7_LOCK_CHECK then
      apply_write(target, holder.version, true);
      holder.is_received := true;
    elsif target.has_received | target.version = holder.version then
      holder.is_received := true;
    elsif target.has_record | !L8_COMPLETE_RECORD | target.version < holder.version then
      holder.is_never_held := holder.is_never_held | groups[target.epoch].in_sync[id];
    end;
    holder.round.waits_for[id] := false;
    if is_complete(holder.round) then
      if holder.is_received then
        assert !holder.is_stale "G2: a write kept a version below that of an earlier write";
        holder.phase := HOLDER_KEPT;
        send_locked_write(holder.round.epoch);
      elsif holder.is_never_held then
        holder.phase := HOLDER_REPEATED;
      else
        assert forall member: TargetId do
          !(groups[target.epoch].in_sync[member] & targets[member].has_record)
        end "G5: a write failed although a replica had stayed up";
        holder.phase := HOLDER_DONE;
      end;
      if holder.phase != HOLDER_KEPT then
        clear holder.round;
        holder.is_never_held := false;
      end;
    end;
  end;

  rule "replica applies the kept version" holder.phase = HOLDER_KEPT & can_answer(id, holder.round) ==> begin
    apply_write(target, holder.version, true);
    holder.round.waits_for[id] := false;
    if is_complete(holder.round) then
      reveal_version(holder.version);
      clear holder.round;
      holder.phase := HOLDER_DONE;
    end;
  end;
end; end;

-- The other writer. It may stop at any point, as a failed write does -------------------------------------

rule "other writer starts a token round"
  other.phase = OTHER_IDLE | ((other.phase = OTHER_TOKEN | other.phase = OTHER_SECOND_PROBE) & other.round.epoch < epoch)
==> begin
  clear other;
  other.phase := OTHER_TOKEN;
  other.lowest_lock_token := MAX_EPOCH * TOKENS_PER_EPOCH;
  start_round(other.round, epoch);
end;

rule "other writer resends" other.phase = OTHER_WRITE & other.round.epoch < epoch ==> begin
  start_round(other.round, epoch);
end;

-- T7. The holder's write stands for that of the leader.
rule "owner answers that the token is superseded"
  other.phase = OTHER_WRITE & other.round.epoch = 1 & is_locked_write_visible
  & (holder.version > other.version | !T7_HIGHER_VERSION)
==> begin
  reveal_version(other.version);
  clear other.round;
  other.phase := OTHER_DONE;
end;

ruleset id: TargetId do alias target: targets[id] do
  rule "replica answers a token request or probe"
    (other.phase = OTHER_TOKEN | other.phase = OTHER_SECOND_PROBE) & can_answer(id, other.round)
  ==> begin
    if id = groups[target.epoch].owner then
      target.is_lock_held := false;
      if target.epoch = 1 & holder.version != 0 then target.last_lock_token := holder.version - 1; end;
      other.owner_lock_token := target.last_lock_token;
      other.version := issue_tokens(target, 1);
    else
      if L6_REVOCATION then target.is_lock_held := false; end;
      if other.phase = OTHER_SECOND_PROBE then target.last_lock_token := other.owner_lock_token; end;
      if target.last_lock_token < other.lowest_lock_token then other.lowest_lock_token := target.last_lock_token; end;
    end;
    other.round.waits_for[id] := false;
    if is_complete(other.round) then
      start_round(other.round, target.epoch);
      if other.phase = OTHER_TOKEN & other.lowest_lock_token < other.owner_lock_token & L6_SECOND_PROBE then
        other.phase := OTHER_SECOND_PROBE;
        other.round.waits_for[groups[target.epoch].owner] := false;
      else
        other.phase := OTHER_WRITE;
        other.owner_lock_token := 0;
        other.lowest_lock_token := 0;
      end;
    end;
  end;

  rule "replica applies the other write" other.phase = OTHER_WRITE & can_answer(id, other.round) ==> begin
    apply_write(target, other.version, true);
    other.round.waits_for[id] := false;
    if is_complete(other.round) then
      reveal_version(other.version);
      clear other.round;
      other.phase := OTHER_DONE;
    end;
  end;

  -- Reads, copies and restarts ---------------------------------------------------------------------------

  rule "reader fetches the locked write"
    !is_locked_write_visible & target.epoch != 0 & holder.version != 0 & target.version = holder.version
  ==> begin
    reader.version := target.version;
    start_round(reader.round, target.epoch);
    reader.round.waits_for[id] := false;
  end;

  rule "replica applies a repair" reader.version != 0 & can_answer(id, reader.round) ==> begin
    apply_write(target, reader.version, L8_RECORD_REPAIRS);
    reader.round.waits_for[id] := false;
    if is_complete(reader.round) then
      reveal_version(reader.version);
      clear reader;
    end;
  end;

  ruleset source: TargetId do
    rule "agent copies the block"
      target.epoch = epoch & !groups[epoch].in_sync[id] & groups[epoch].in_sync[source] & targets[source].epoch = epoch
    ==> begin
      apply_write(target, targets[source].version, true);
      target.is_copy_complete := true;
    end;
  end;
end; end;

ruleset first: TargetId; last: TargetId do
  rule "targets restart"
    restart_count < MAX_RESTARTS & first <= last & holder.phase = HOLDER_WRITE
  ==> var version: Version; begin
    restart_count := restart_count + 1;
    for id: TargetId do
      if first <= id & id <= last then
        version := targets[id].version;
        clear targets[id];
        targets[id].version := version;
      end;
    end;
  end;
end;

-- E2, E4 and E5. `excluded` is 3 for an epoch with all targets.
ruleset excluded: 0..3 do
  rule "manager activates the next epoch"
    epoch < MAX_EPOCH & holder.phase != HOLDER_IDLE & holder.phase != HOLDER_INSTALL
    & exists id: TargetId do id != excluded & (groups[epoch].in_sync[id] | targets[id].is_copy_complete) end
  ==> var next: GroupRecord; has_survivor: boolean; merged: Version; begin
    clear next;
    has_survivor := exists id: TargetId do
      id != excluded & targets[id].epoch = epoch & (groups[epoch].in_sync[id] | targets[id].is_copy_complete)
    end;
    merged := 0;
    for id: TargetId do alias target: targets[id] do
      next.members[id] := id != excluded;
      next.in_sync[id] := id != excluded & (groups[epoch].in_sync[id] | target.is_copy_complete)
        & (target.epoch = epoch | !has_survivor);
      if next.in_sync[id] then
        if !next.in_sync[next.owner] then next.owner := id; end;
        if target.version > merged then merged := target.version; end;
      elsif id != excluded & target.epoch != epoch then
        target.version := 0;
        if L8_ERASE_AT_REJOIN then clear target; end;
      end;
    end; end;
    epoch := epoch + 1;
    groups[epoch] := next;
    for id: TargetId do alias target: targets[id] do
      target.is_copy_complete := false;
      if next.members[id] then
        target.epoch := epoch;
        target.token_count := 0;
        target.is_lock_held := false;
        target.last_lock_token := 0;
        if next.in_sync[id] & !has_survivor & merged > target.version then apply_write(target, merged, true); end;
      end;
    end; end;
  end;
end;

invariant "G1: every in_sync replica holds the acknowledged version"
  forall id: TargetId do groups[epoch].in_sync[id] -> targets[id].version >= visible_version end;

invariant "G2: a write takes effect at most once" !(holder.phase = HOLDER_REPEATED & is_locked_write_visible);

invariant "G2: a stale write is never read" !(holder.is_stale & is_locked_write_visible);
