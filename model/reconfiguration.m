-- An exhaustive model, for rumur, of one block in one mirror group: epochs, fencing, rejoin and copy.
-- Rule names are those of docs/internals/protocol.md. model/check overrides the constants.
--
-- A request and its reply are one step, and any actor can be delayed between its steps for any time, so
-- message delay, loss, pauses and partitions need no rules of their own. There are no clocks (G6).
-- Not modelled: block locks, partial writes, discards, salvage and the drive format.

const
  WRITER_COUNT: 1;   -- Each writes once. Writer 1 may be fenced.
  MAX_EPOCH: 3;
  MAX_RESTARTS: 1;
  IS_EXCLUSIVE: false;  -- The writers are the writes of one exclusive attachment. Needs HAS_FENCE false.
  HAS_FENCE: true;
  HAS_FULL_DRIVE: false;  -- A fence may leave the block unrepaired. Needs HAS_READER.
  HAS_READER: false;  -- Without it, a read and a repair are one step each, which allows more epochs.

  -- model/check disables each of these in turn, and expects a counterexample.
  T1_EPOCH_CHECK: true;
  T1_FENCE_CHECK: true;
  T2_VERSION_ORDER: true;
  C1_TOKEN_PROBE: true;
  C1_READ_PROBE: true;
  C6_UNREPAIRED_VOLUME: true;
  C1_SYNCING_REPLICAS: true;
  C3_REPAIR_IN_ONE_EPOCH: true;
  E1_REVOCATION_AT_ACTIVATION: true;
  E2_COMPLETE_COPY: true;
  E5_SUSPECT: true;
  E5_LOWER_WRITE: true;
  E5_AT_ACTIVATION: true;
  E5_RESET_PROGRESS: true;
  F1_REPAIR: true;
  F1_EXACT_READS: true;
  F8_REFUSE_REPAIR: true;
  F8_LOCAL_ZEROS: true;
  R5_TOKEN_RENEWAL: true;

  TOKENS_PER_EPOCH: 2;
  -- A version is token * VERSIONS_PER_TOKEN + sequence.
  VERSIONS_PER_TOKEN: WRITER_COUNT + 1;
  VERSIONS_PER_EPOCH: TOKENS_PER_EPOCH * VERSIONS_PER_TOKEN;
  REVERTED_VERSION: 2;  -- F8: zeros directly above the version of a single writer.

type
  TargetId: scalarset(3);
  WriterId: 1..WRITER_COUNT;
  Epoch: 0..MAX_EPOCH;
  Version: 0..MAX_EPOCH * VERSIONS_PER_EPOCH + WRITER_COUNT;  -- 0 is "never written".
  Role: enum { NONE, SYNCING, IN_SYNC };
  TargetSet: array [TargetId] of boolean;

  GroupRecord: record
    epoch: Epoch;  -- 0 if there is no record.
    roles: array [TargetId] of Role;
    owner: TargetId;
    has_exact_reads: boolean;
  end;

  Block: record
    version: Version;
    is_unsettled: boolean;
    is_suspect: boolean;
    hidden_version: Version;  -- E5: what the drive keeps of a suspect block.
  end;

  Target: record
    -- Durable.
    block: Block;
    installed_epoch: Epoch;
    -- In memory.
    is_serving: boolean;
    rejects_fenced_writer: boolean;
    is_reverting: boolean;
    token_count: 0..TOKENS_PER_EPOCH;
    copy_state: enum { COPY_IDLE, COPY_FETCHED, COPY_COMPLETE };
    fetched_block: Block;
    -- The manager's knowledge.
    is_active_incarnation: boolean;   -- The active record names the running incarnation.
    is_pending_incarnation: boolean;
    has_new_join_epoch: boolean;      -- In the active record, and not yet seen by the target.
    has_pending_join_epoch: boolean;
  end;

  -- One round of requests to all replicas of one epoch (C1).
  Round: record
    epoch: Epoch;
    waits_for: TargetSet;
  end;

  Writer: record
    phase: enum { WRITER_IDLE, WRITER_TOKEN, WRITER_WRITE, WRITER_DONE };
    round: Round;
    owner: TargetId;
    version: Version;
    start_version: Version;  -- visible_version when it was invoked.
  end;

  -- Serves as a client's read, and as the repair of R3 and F1.
  Reader: record
    phase: enum { READER_IDLE, READER_READ, READER_REPAIR };
    round: Round;
    members: TargetSet;
    source: TargetId;
    source_version: Version;
    lowest_unsettled: Version;  -- A replica with nothing unsettled reports 0.
    highest_unsettled: Version;
    is_exact: boolean;
    is_source_settled: boolean;  -- Only for an exact read.
    is_after_fence: boolean;
    start_version: Version;
  end;

var
  targets: array [TargetId] of Target;
  writers: array [WriterId] of Writer;
  reader: Reader;
  previous: GroupRecord;  -- A client may not have heard of the active record.
  active: GroupRecord;
  pending: GroupRecord;
  last_epoch: Epoch;
  exclusive_version: Version;  -- The last that the exclusive attachment has used, or its unused token.
  restart_count: 0..MAX_RESTARTS;
  fence: enum { FENCE_NONE, FENCE_COMMITTED, FENCE_REPORTED };
  activation_has_revocation: boolean;
  -- For the invariants only.
  visible_version: Version;       -- The highest that a write acknowledged or a read returned.
  is_fenced_write_void: boolean;  -- It had not taken effect when the fence was reported.

function get_maximum(left: Version; right: Version): Version;
begin
  return left > right ? left : right;
end;

function admits(target: TargetId; epoch: Epoch): boolean;
begin
  return targets[target].is_serving & (targets[target].installed_epoch = epoch | !T1_EPOCH_CHECK);
end;

function admits_writer(target: TargetId; writer: WriterId): boolean;
begin
  return admits(target, writers[writer].round.epoch)
    & !(writer = 1 & targets[target].rejects_fenced_writer & T1_FENCE_CHECK);
end;

function refuses_repair(target: TargetId; version: Version): boolean;
begin
  return F8_REFUSE_REPAIR & targets[target].is_reverting & version = writers[1].version;
end;

function is_complete(round: Round): boolean;
begin
  return forall target: TargetId do !round.waits_for[target] end;
end;

procedure start_round(var round: Round; group: GroupRecord);
begin
  round.epoch := group.epoch;
  for target: TargetId do
    round.waits_for[target] := group.roles[target] = IN_SYNC | (group.roles[target] = SYNCING & C1_SYNCING_REPLICAS);
  end;
end;

procedure apply_write(var block: Block; version: Version; is_unsettled: boolean);
begin
  if block.is_suspect | version > block.version | !T2_VERSION_ORDER then
    block.version := version;
    block.hidden_version := 0;
    block.is_unsettled := is_unsettled;
    block.is_suspect := false;
  end;
end;

procedure hide_block(var block: Block);
begin
  if block.is_unsettled & E5_SUSPECT then
    block.hidden_version := block.version;
    block.version := 0;
    block.is_unsettled := false;
    block.is_suspect := true;
  end;
end;

procedure stop_serving(var target: Target);
begin
  target.is_serving := false;
  target.is_reverting := false;
  target.token_count := 0;
  if target.copy_state = COPY_FETCHED then  -- C3
    target.copy_state := COPY_IDLE;
    clear target.fetched_block;
  end;
end;

procedure clear_record(var group: GroupRecord);
begin
  clear group;
  undefine group.owner;
end;

function has_exclusive_token(group: GroupRecord): boolean;
begin
  return exclusive_version != 0
    & (!R5_TOKEN_RENEWAL | exclusive_version >= (group.epoch - 1) * VERSIONS_PER_EPOCH + VERSIONS_PER_TOKEN);
end;

procedure start_exclusive_write(var writer: Writer; group: GroupRecord);
begin
  exclusive_version := exclusive_version + 1;
  writer.version := exclusive_version;
  assert writer.version > writer.start_version "G2: an exclusive write got a version below an earlier one";
  assert writer.version > (group.epoch - 1) * VERSIONS_PER_EPOCH + VERSIONS_PER_TOKEN
    | forall target: TargetId do group.roles[target] != SYNCING end
    "G1: salvage could not prove a write current that began while the group was degraded";
  writer.phase := WRITER_WRITE;
  writer.start_version := 0;
  undefine writer.owner;
  start_round(writer.round, group);
end;

procedure clear_reader();
begin
  clear reader;
  undefine reader.source;
end;

procedure return_version(version: Version);
begin
  assert version >= reader.start_version "G2: a read returned an old version";
  assert !(is_fenced_write_void & version != 0 & version = writers[1].version)
    "G3: a write took effect after its fence was reported";
  if reader.is_after_fence & version < writers[1].version then
    assert visible_version < writers[1].version "G3: a write took effect after a read that followed its fence";
    is_fenced_write_void := true;
  end;
  visible_version := get_maximum(visible_version, version);
  clear_reader();
end;

ruleset first: TargetId; second: TargetId do
  startstate begin
    assume first != second;
    clear targets;
    clear writers;
    for writer: WriterId do undefine writers[writer].owner; end;
    clear_reader();
    clear_record(previous);
    clear_record(pending);
    clear active;
    active.epoch := 1;
    active.owner := first;
    for target: TargetId do
      if target = first | target = second then
        active.roles[target] := IN_SYNC;
        targets[target].installed_epoch := 1;
        targets[target].is_serving := true;
        targets[target].is_active_incarnation := true;
      end;
    end;
    if WRITER_COUNT = 1 then  -- The token of a single writer is compared with no other.
      writers[1].phase := WRITER_WRITE;
      writers[1].version := 1;
      start_round(writers[1].round, active);
    end;
    last_epoch := 1;
    exclusive_version := 0;
    restart_count := 0;
    fence := FENCE_NONE;
    activation_has_revocation := false;
    visible_version := 0;
    is_fenced_write_void := false;
  end;
end;

-- Writers ------------------------------------------------------------------------------------------------

ruleset id: WriterId do alias writer: writers[id] do
  ruleset is_stale: boolean do
    rule "writer starts a token round"
      (writer.phase = WRITER_IDLE & (!is_stale | previous.epoch != 0))
      | (!is_stale & writer.round.epoch < active.epoch & writer.phase = WRITER_TOKEN)
    ==> var group: GroupRecord; begin
      if is_stale then group := previous; else group := active; end;
      if writer.phase = WRITER_IDLE then writer.start_version := visible_version; end;
      writer.phase := WRITER_TOKEN;
      writer.version := 0;
      writer.owner := group.owner;
      start_round(writer.round, group);
      if IS_EXCLUSIVE & has_exclusive_token(group) then start_exclusive_write(writer, group); end;
    end;
  end;

  ruleset target: TargetId do
    rule "replica answers a token request or probe"
      writer.phase = WRITER_TOKEN & writer.round.waits_for[target]
      & (target = writer.owner ? admits_writer(target, id) & targets[target].token_count < TOKENS_PER_EPOCH
                               : admits_writer(target, id) | !C1_TOKEN_PROBE)
    ==> begin
      if target = writer.owner then
        targets[target].token_count := targets[target].token_count + 1;
        writer.version := (targets[target].installed_epoch - 1) * VERSIONS_PER_EPOCH
          + targets[target].token_count * VERSIONS_PER_TOKEN;
      end;
      writer.round.waits_for[target] := false;
      if is_complete(writer.round) & IS_EXCLUSIVE then
        exclusive_version := get_maximum(exclusive_version, writer.version);
        if writer.round.epoch = active.epoch then start_exclusive_write(writer, active);
        elsif writer.round.epoch = previous.epoch then start_exclusive_write(writer, previous); end;
      elsif is_complete(writer.round) then
        assert writer.version > writer.start_version "G2: a write got a version below an earlier one";
        writer.phase := WRITER_WRITE;
        writer.start_version := 0;
        undefine writer.owner;
        if writer.round.epoch = previous.epoch then start_round(writer.round, previous);
        else start_round(writer.round, active); end;
      end;
    end;

    rule "replica applies a write"
      writer.phase = WRITER_WRITE & writer.round.waits_for[target] & admits_writer(target, id)
      & (writer.version >= targets[target].block.hidden_version | !E5_LOWER_WRITE)
    ==> begin
      assert targets[target].block.hidden_version != visible_version | writer.version >= visible_version
        "G1: a resent write freed the acknowledged version";
      apply_write(targets[target].block, writer.version, true);
      writer.round.waits_for[target] := false;
      if is_complete(writer.round) then
        assert !(id = 1 & is_fenced_write_void) | writer.version <= visible_version
          "G3: a write was acknowledged after its fence was reported";
        visible_version := get_maximum(visible_version, writer.version);
        writer.phase := WRITER_DONE;
        writer.round.epoch := 0;
      end;
    end;
  end;

  -- C2: with the same version.
  rule "writer resends in the active epoch" writer.phase = WRITER_WRITE & writer.round.epoch < active.epoch ==>
  begin
    start_round(writer.round, active);
  end;
end; end;

-- Reads and repair ---------------------------------------------------------------------------------------

ruleset target: TargetId do
  ruleset is_stale: boolean do
    rule "reader starts"
      HAS_READER & reader.phase = READER_IDLE & (is_stale ? previous.roles[target] : active.roles[target]) = IN_SYNC
    ==> begin
      if is_stale then start_round(reader.round, previous); else start_round(reader.round, active); end;
      reader.phase := READER_READ;
      reader.members := reader.round.waits_for;
      reader.source := target;
      reader.lowest_unsettled := MAX_EPOCH * VERSIONS_PER_EPOCH;
      reader.is_exact := F1_EXACT_READS & (is_stale ? previous.has_exact_reads : active.has_exact_reads);
      reader.is_after_fence := HAS_FULL_DRIVE & fence = FENCE_REPORTED;
      reader.start_version := visible_version;
    end;
  end;

  rule "replica answers a read or probe"
    reader.phase = READER_READ & reader.round.waits_for[target]
    & (admits(target, reader.round.epoch) | (target != reader.source & !C1_READ_PROBE))
  ==> var unsettled: Version; begin
    unsettled := (targets[target].block.is_unsettled | reader.is_exact) & admits(target, reader.round.epoch)
      ? targets[target].block.version : 0;
    if target = reader.source then
      reader.source_version := targets[target].block.version;
      reader.is_source_settled := reader.is_exact & !targets[target].block.is_unsettled;
    end;
    if unsettled < reader.lowest_unsettled then reader.lowest_unsettled := unsettled; end;
    reader.highest_unsettled := get_maximum(reader.highest_unsettled, unsettled);
    reader.round.waits_for[target] := false;
    if is_complete(reader.round) then
      if reader.highest_unsettled = 0 | (reader.is_source_settled & reader.highest_unsettled = reader.source_version)
        | (reader.lowest_unsettled = reader.source_version & reader.highest_unsettled = reader.source_version) then
        return_version(reader.source_version);
      else
        reader.phase := READER_REPAIR;
        reader.source_version := get_maximum(reader.source_version, reader.highest_unsettled);
        reader.round.waits_for := reader.members;
        reader.lowest_unsettled := 0;
        reader.highest_unsettled := 0;
        clear reader.members;
        undefine reader.source;
      end;
    end;
  end;

  rule "replica applies a repair"
    reader.phase = READER_REPAIR & reader.round.waits_for[target] & admits(target, reader.round.epoch)
    & !refuses_repair(target, reader.source_version)
  ==> begin
    apply_write(targets[target].block, reader.source_version, true);
    reader.round.waits_for[target] := false;
    if is_complete(reader.round) then
      return_version(reader.source_version);
    end;
  end;

  ruleset other: TargetId do
    rule "agent repairs in one step"
      !HAS_READER & targets[other].block.is_unsettled & targets[target].is_serving
      & admits(other, targets[target].installed_epoch)
    ==> begin
      apply_write(targets[target].block, targets[other].block.version, true);
    end;
  end;

  rule "client reads in one step"
    !HAS_READER & active.roles[target] = IN_SYNC & forall other: TargetId do
      active.roles[other] = NONE | admits(other, active.epoch)
        & (targets[other].block.version = targets[target].block.version | !targets[target].block.is_unsettled)
    end
  ==> begin
    return_version(targets[target].block.version);
  end;

  -- C6. The version without data on a syncing replica counts as that version.
  rule "client reads the lowest in_sync version in one step"
    HAS_FULL_DRIVE & active.roles[target] = IN_SYNC & (!active.has_exact_reads | !C6_UNREPAIRED_VOLUME)
    & forall other: TargetId do
      active.roles[other] = NONE | admits(other, active.epoch)
        & (active.roles[other] = SYNCING | targets[other].block.version >= targets[target].block.version)
    end
  ==> alias block: targets[target].block do
    assert block.version >= visible_version "G2: a read returned an old version";
    for other: TargetId do
      if active.roles[other] = SYNCING & block.is_unsettled then apply_write(targets[other].block, block.version, true); end;
    end;
    visible_version := block.version;
    if fence = FENCE_REPORTED & block.version < writers[1].version then is_fenced_write_void := true; end;
  end; end;

  rule "second client repairs and reads in one step"
    HAS_FULL_DRIVE & active.roles[target] != NONE & targets[target].block.is_unsettled
    & forall other: TargetId do
      active.roles[other] = NONE | admits(other, active.epoch) & !refuses_repair(other, targets[target].block.version)
    end
  ==> begin
    assert !is_fenced_write_void | targets[target].block.version = REVERTED_VERSION
      "G3: a write took effect after its fence was reported";
    for other: TargetId do
      if active.roles[other] != NONE then apply_write(targets[other].block, targets[target].block.version, true); end;
    end;
    visible_version := get_maximum(visible_version, targets[target].block.version);
  end;

  rule "full replica starts to revert the write"
    HAS_FULL_DRIVE & WRITER_COUNT = 1 & active.has_exact_reads & active.roles[target] = IN_SYNC
    & admits(target, active.epoch) & targets[target].rejects_fenced_writer
    & (targets[target].block.version = 0 | !F8_LOCAL_ZEROS)
    & exists other: TargetId do
      other != target & active.roles[other] != NONE & admits(other, active.epoch)
        & targets[other].block.is_unsettled & targets[other].block.version = writers[1].version
    end
  ==> begin
    targets[target].is_reverting := true;
  end;

  rule "mirror applies the zeros"
    active.roles[target] != NONE & exists other: TargetId do
      other != target & targets[other].is_reverting & admits(target, targets[other].installed_epoch)
    end
  ==> begin
    assert visible_version != writers[1].version "G2: a write was reverted after a read had returned it";
    apply_write(targets[target].block, REVERTED_VERSION, true);
    is_fenced_write_void := true;
  end;

  -- T4. A superset of the real settle messages, which follow an acknowledgement, a read or a repair.
  rule "replica settles"
    targets[target].is_serving & targets[target].block.is_unsettled & targets[target].block.version <= visible_version
    & !(HAS_FULL_DRIVE & is_fenced_write_void & targets[target].block.version = writers[1].version)
  ==> begin
    targets[target].block.is_unsettled := false;
  end;
end;

rule "reader learns of the active epoch" reader.phase != READER_IDLE & reader.round.epoch < active.epoch ==>
begin
  if reader.phase = READER_REPAIR & !C3_REPAIR_IN_ONE_EPOCH then start_round(reader.round, active);
  else clear_reader(); end;
end;

-- Epochs -------------------------------------------------------------------------------------------------

-- E2 and E4. `has_survivor`: the new record has an in_sync replica that did not restart.
function may_be_in_sync(target: TargetId; has_survivor: boolean): boolean;
begin
  if active.roles[target] = IN_SYNC then return targets[target].is_active_incarnation | !has_survivor; end;
  return active.roles[target] = SYNCING & targets[target].is_active_incarnation
    & ((targets[target].copy_state = COPY_COMPLETE & admits(target, active.epoch)) | !E2_COMPLETE_COPY);
end;

-- The manager may replace any replica at any time, and may abandon a pending epoch.
ruleset owner: TargetId; other: TargetId do
  rule "manager commits the next epoch" last_epoch < MAX_EPOCH & owner != other & may_be_in_sync(owner, false)
    & (targets[owner].is_active_incarnation | !may_be_in_sync(other, true))
  ==> begin
    last_epoch := last_epoch + 1;
    clear pending;
    pending.epoch := last_epoch;
    pending.owner := owner;
    pending.has_exact_reads := HAS_FULL_DRIVE & fence != FENCE_NONE;
    pending.roles[owner] := IN_SYNC;
    pending.roles[other] := may_be_in_sync(other, targets[owner].is_active_incarnation) ? IN_SYNC : SYNCING;
    for target: TargetId do
      targets[target].is_pending_incarnation := pending.roles[target] != NONE;
      targets[target].has_pending_join_epoch := pending.roles[target] = SYNCING & !targets[target].is_active_incarnation;
    end;
  end;
end;

rule "manager commits the epoch as active"
  pending.epoch != 0 & forall target: TargetId do
    pending.roles[target] = NONE | targets[target].installed_epoch = pending.epoch
  end
==> begin
  if HAS_READER | WRITER_COUNT > 1 then previous := active; end;
  active := pending;
  clear_record(pending);
  activation_has_revocation := fence != FENCE_NONE & E1_REVOCATION_AT_ACTIVATION;
  for id: TargetId do alias target: targets[id] do
    target.is_active_incarnation := target.is_pending_incarnation;
    target.has_new_join_epoch := active.roles[id] = SYNCING & (target.has_new_join_epoch | target.has_pending_join_epoch);
    target.is_pending_incarnation := false;
    target.has_pending_join_epoch := false;
  end; end;
end;

ruleset id: TargetId do alias target: targets[id] do
  rule "replica installs" target.is_pending_incarnation & target.installed_epoch < pending.epoch ==> begin
    target.installed_epoch := pending.epoch;
    stop_serving(target);
    if target.has_pending_join_epoch & !E5_AT_ACTIVATION then hide_block(target.block); end;
  end;

  rule "replica activates"
    target.is_active_incarnation
    & (target.installed_epoch < active.epoch | (target.installed_epoch = active.epoch & !target.is_serving))
  ==> begin
    target.installed_epoch := active.epoch;
    stop_serving(target);
    target.is_serving := true;
    target.rejects_fenced_writer := target.rejects_fenced_writer | activation_has_revocation;
    if target.has_new_join_epoch then
      hide_block(target.block);
      if E5_RESET_PROGRESS then target.copy_state := COPY_IDLE; end;
      target.has_new_join_epoch := false;
    end;
  end;

  rule "target restarts" restart_count < MAX_RESTARTS & target.installed_epoch > 0 ==> begin
    restart_count := restart_count + 1;
    stop_serving(target);
    if E5_RESET_PROGRESS then target.copy_state := COPY_IDLE; end;
    target.rejects_fenced_writer := false;
    target.is_active_incarnation := false;
    target.is_pending_incarnation := false;
    -- E5: hiding is not durable.
    if target.block.is_suspect then apply_write(target.block, target.block.hidden_version, true); end;
    -- T4: a settle is not durable.
    target.block.is_unsettled := target.block.version != 0;
  end;

  -- R1 for a syncing replica. For an in_sync one, this is the merge of E4, from any replica that has joined.
  ruleset source: TargetId do
    rule "agent settles the hidden block"
      target.block.is_suspect & active.roles[source] = IN_SYNC & admits(id, active.epoch) & admits(source, active.epoch)
      & targets[source].block.version = target.block.hidden_version & !targets[source].block.is_unsettled
    ==> begin
      apply_write(target.block, targets[source].block.version, false);
    end;

    rule "agent fetches the block"
      source != id & active.roles[id] != NONE & (active.roles[source] = IN_SYNC | active.roles[id] = IN_SYNC)
      & target.copy_state = COPY_IDLE
      & admits(id, active.epoch) & admits(source, active.epoch) & !refuses_repair(id, targets[source].block.version)
    ==> begin
      if active.roles[id] = IN_SYNC then
        apply_write(target.block, targets[source].block.version, targets[source].block.is_unsettled);
      else
        target.fetched_block := targets[source].block;
        target.copy_state := COPY_FETCHED;
      end;
    end;
  end;

  rule "agent stores the block" target.copy_state = COPY_FETCHED ==> begin
    apply_write(target.block, target.fetched_block.version, target.fetched_block.is_unsettled);
    clear target.fetched_block;
    target.copy_state := COPY_COMPLETE;
  end;

  rule "replica applies the revocation"
    fence = FENCE_COMMITTED & target.is_active_incarnation & !target.rejects_fenced_writer
  ==> begin
    target.rejects_fenced_writer := true;
  end;
end; end;

rule "manager commits the revocation" HAS_FENCE & fence = FENCE_NONE & writers[1].phase = WRITER_WRITE ==> begin
  fence := FENCE_COMMITTED;
end;

-- F1. The repair of a block ends with the block settled.
rule "manager reports the fence"
  fence = FENCE_COMMITTED
  & forall target: TargetId do
    active.roles[target] = NONE | admits(target, active.epoch) & targets[target].rejects_fenced_writer
      & (!targets[target].block.is_unsettled | !F1_REPAIR | active.has_exact_reads)
  end
==> begin
  fence := FENCE_REPORTED;
  -- With exact reads, the first read after the report decides the outcome instead.
  if !active.has_exact_reads then
    is_fenced_write_void := exists target: TargetId do
      active.roles[target] = IN_SYNC & targets[target].block.version < writers[1].version
    end;
    if !is_fenced_write_void then visible_version := get_maximum(visible_version, writers[1].version); end;
  end;
end;

invariant "G1: every in_sync replica holds the acknowledged version"
  forall target: TargetId do
    active.roles[target] = IN_SYNC -> !targets[target].block.is_suspect & targets[target].block.version >= visible_version
  end;

-- R3 repairs every unsettled block, so the replicas converge if this holds.
invariant "G4: in_sync replicas differ only while the higher version is unsettled"
  forall higher: TargetId do forall lower: TargetId do
    (active.roles[higher] = IN_SYNC & active.roles[lower] = IN_SYNC
     & targets[higher].block.version > targets[lower].block.version) -> targets[higher].block.is_unsettled
  end end;
