-- An exhaustive model, for rumur, of when a restarted replica may serve (E4 and E6 of docs/internals/protocol.md).
-- One write is acknowledged at any time. At a restart, a drive may return to an earlier image or drop a damaged
-- last commit, and its incarnation may leave a witness. A seal and a counter are the same here.
--
-- An epoch change, a write and a copy are one step each; reconfiguration.m covers their races.
-- Not modelled: salvage, damaged block maps, and the commit sequences of heartbeats, which only detect more.

const
  TARGET_COUNT: 2;
  MAX_EPOCH: 3;
  MAX_RESTARTS: 3;
  MAX_IMAGES: 2;
  HAS_DAMAGE: false;
  HAS_SEAL: false;
  HAS_OPERATOR: false;

  -- model/check disables each of these in turn, and expects a counterexample.
  E4_INSTALL_RECORD: true;
  E4_LAST_COMMIT: true;
  E6_PROOF: true;
  E6_ALL_MEMBERS: true;
  E6_INCARNATION: true;
  E6_OPENED_SEQUENCE: true;
  E6_INTERRUPTED_MERGE: true;
  E6_UNPROVEN_COPY: true;
  E6_SEAL_CLOSES_ADMISSION: true;
  E6_CONFIRMATION_EXPIRES: true;

  MAX_SEQUENCE: 2 * MAX_EPOCH + MAX_RESTARTS + 2;

type
  TargetId: scalarset(TARGET_COUNT);
  Epoch: 0..MAX_EPOCH;
  Incarnation: 0..MAX_RESTARTS + 1;  -- 0 is none.
  Sequence: 0..MAX_SEQUENCE;         -- 0 is none.
  Role: enum { NONE, SYNCING, IN_SYNC };
  Trust: enum { UNTRUSTED, IN_MERGE, COMPLETE };

  Drive: record
    sequence: Sequence;
    installed_epoch: Epoch;
    write_sequence: Sequence;  -- The commit that stored the write.
    last_incarnation: Incarnation;
    retained_sequences: array [Incarnation] of Sequence;  -- The history: where each successor opened.
  end;

  Target: record
    drive: Drive;
    image: Drive;
    incarnation: Incarnation;
    is_sealed: boolean;
    -- The manager's knowledge.
    witnesses: array [Incarnation] of Sequence;
    confirmed_incarnation: Incarnation;
    role: Role;
    named_incarnation: Incarnation;
    serving_incarnation: Incarnation;
    is_copy_complete: boolean;
    may_lack_last_commit: boolean;
    -- For the operator and the invariant only.
    is_restored: boolean;
    write_incarnation: Incarnation;  -- The one that acknowledged the write.
    write_loss: enum { INTACT, DAMAGED, REVERTED };
  end;

var
  targets: array [TargetId] of Target;
  epoch: Epoch;
  is_merging: boolean;
  is_acknowledged: boolean;
  restart_count: 0..MAX_RESTARTS;
  image_count: 0..MAX_IMAGES;

function count_members(): 0..3;
var count: 0..3;
begin
  count := 0;
  for id: TargetId do if targets[id].role != NONE then count := count + 1; end; end;
  return count;
end;

function is_running(id: TargetId): boolean;
begin
  return targets[id].named_incarnation = targets[id].incarnation & !targets[id].is_sealed;
end;

function get_retained_sequence(id: TargetId; incarnation: Incarnation): Sequence;
var sequence: Sequence;
begin
  sequence := targets[id].drive.retained_sequences[incarnation];
  return sequence = 0 | E6_OPENED_SEQUENCE ? sequence : targets[id].drive.sequence - 1;
end;

function matches_witness(id: TargetId; incarnation: Incarnation): boolean;
begin
  return targets[id].witnesses[incarnation] != 0
    & get_retained_sequence(id, incarnation) >= targets[id].witnesses[incarnation];
end;

function is_witnessed(id: TargetId): boolean;
begin
  return targets[id].serving_incarnation = targets[id].incarnation
    | (!is_merging & count_members() = 1)
    | exists incarnation: Incarnation do
      matches_witness(id, incarnation) & (incarnation = targets[id].serving_incarnation | !E6_INCARNATION)
    end;
end;

function has_unknown_tail(id: TargetId): boolean;
begin
  return targets[id].may_lack_last_commit & !is_witnessed(id) & E4_LAST_COMMIT;
end;

function is_merge_source(id: TargetId): boolean;
begin
  return targets[id].role != NONE & (targets[id].drive.installed_epoch = epoch | !E4_INSTALL_RECORD)
    & (targets[id].witnesses[targets[id].serving_incarnation] = 0 | is_witnessed(id));
end;

function is_confirmed(id: TargetId): boolean;
var confirmed: Incarnation;
begin
  confirmed := targets[id].confirmed_incarnation;
  return confirmed > (E6_CONFIRMATION_EXPIRES ? targets[id].serving_incarnation : 0)
    & (confirmed = targets[id].incarnation | targets[id].drive.retained_sequences[confirmed] != 0);
end;

function is_proven(id: TargetId): boolean;
begin
  return is_merge_source(id) & !has_unknown_tail(id)
    & (is_witnessed(id) | is_confirmed(id) | !E6_PROOF);
end;

procedure store_write(var drive: Drive);
begin
  if drive.write_sequence = 0 then
    drive.sequence := drive.sequence + 1;
    drive.write_sequence := drive.sequence;
  end;
end;

-- Precondition: `epoch` and `is_merging` describe the new epoch.
procedure assign_role(var target: Target; role: Role);
begin
  target.role := role;
  target.is_copy_complete := false;
  target.named_incarnation := role = NONE ? 0 : target.incarnation;
  if role = NONE | !is_merging | !E6_INTERRUPTED_MERGE then
    target.serving_incarnation := target.named_incarnation;
  end;
  if role = IN_SYNC & !is_merging then target.may_lack_last_commit := false; end;
  if role != NONE then
    target.drive.installed_epoch := epoch;
    target.drive.sequence := target.drive.sequence + 1;
  end;
end;

ruleset last: TargetId; last_role: Role do
  startstate begin
    clear targets;
    epoch := 1;
    is_merging := false;
    is_acknowledged := false;
    restart_count := 0;
    image_count := 0;
    for id: TargetId do
      targets[id].incarnation := 1;
      targets[id].drive.last_incarnation := 1;
      targets[id].drive.sequence := 1;
      assign_role(targets[id], id = last ? last_role : IN_SYNC);
    end;
  end;
end;

rule "client writes"
  !is_acknowledged & !is_merging & count_members() >= 2
  & forall id: TargetId do targets[id].role = NONE | is_running(id) end
==> begin
  is_acknowledged := true;
  for id: TargetId do
    if targets[id].role != NONE then
      store_write(targets[id].drive);
      targets[id].write_incarnation := targets[id].incarnation;
    end;
  end;
end;

ruleset id: TargetId do alias target: targets[id]; drive: targets[id].drive do
  -- An image that has the write is as good as the drive.
  rule "image is taken"
    image_count < MAX_IMAGES & restart_count < MAX_RESTARTS & target.image.sequence = 0 & drive.write_sequence = 0
    & epoch < MAX_EPOCH
  ==> begin
    image_count := image_count + 1;
    target.image := drive;
  end;

  rule "target is sealed" HAS_SEAL & is_running(id) & target.witnesses[target.incarnation] = 0 ==> begin
    target.witnesses[target.incarnation] := drive.sequence;
    target.is_sealed := E6_SEAL_CLOSES_ADMISSION;
  end;

  -- After a move to another host there is no counter either, but those of earlier incarnations survive.
  ruleset has_counter: boolean; fault: enum { NO_FAULT, RESTORE, DAMAGE } do
    rule "target restarts"
      restart_count < MAX_RESTARTS & epoch < MAX_EPOCH & target.role != NONE
      & (fault = RESTORE -> target.image.sequence != 0)
      & (fault = DAMAGE -> HAS_DAMAGE & drive.write_sequence = drive.sequence)
    ==> begin
      restart_count := restart_count + 1;
      if has_counter then target.witnesses[target.incarnation] := drive.sequence; end;
      if fault = RESTORE then
        drive := target.image;
        clear target.image;
        target.is_restored := true;
        if target.write_incarnation != 0 then target.write_loss := REVERTED; end;
      elsif fault = DAMAGE then
        drive.write_sequence := 0;
        drive.sequence := drive.sequence - 1;
        target.may_lack_last_commit := true;
        if target.write_incarnation != 0 & target.write_loss = INTACT then target.write_loss := DAMAGED; end;
      end;
      target.is_sealed := false;
      target.incarnation := target.incarnation + 1;
      drive.retained_sequences[drive.last_incarnation] := drive.sequence;
      drive.last_incarnation := target.incarnation;
      drive.sequence := drive.sequence + 1;
    end;
  end;

  rule "operator confirms a drive"
    HAS_OPERATOR & !target.is_restored & is_merge_source(id) & !is_proven(id) & !target.may_lack_last_commit
  ==> begin
    target.confirmed_incarnation := target.incarnation;
  end;

  rule "replica copies or merges"
    target.role = (is_merging ? IN_SYNC : SYNCING) & !target.is_copy_complete
    & forall other: TargetId do targets[other].role = NONE | is_running(other) end
  ==> begin
    if exists other: TargetId do
      targets[other].role != NONE & targets[other].drive.write_sequence != 0
    end then store_write(drive); end;
    target.is_copy_complete := true;
    target.may_lack_last_commit := false;
    target.serving_incarnation := target.incarnation;
  end;
end; end;

-- The manager reaches `first`, and the next `other_count` of `second` and the third target.
ruleset first: TargetId; second: TargetId; other_count: 0..TARGET_COUNT - 1 do
  rule "manager changes the epoch" epoch < MAX_EPOCH & first != second ==>
  var
    is_reachable: array [TargetId] of boolean;
    trusts: array [TargetId] of Trust;
    roles: array [TargetId] of Role;
    source_count: 0..3;
    are_sources_complete: boolean;
    has_survivor: boolean;
  begin
    source_count := 0;
    for id: TargetId do
      is_reachable[id] := (id = first | other_count >= (id = second ? 1 : 2)) & !targets[id].is_sealed;
      if is_reachable[id] & is_merge_source(id) then source_count := source_count + 1; end;
    end;
    are_sources_complete :=
      exists id: TargetId do is_reachable[id] & targets[id].role = SYNCING & is_proven(id) end
      | (source_count >= (E6_ALL_MEMBERS ? count_members() : 2)
         & exists id: TargetId do is_reachable[id] & is_merge_source(id) & !has_unknown_tail(id) end);
    for id: TargetId do alias target: targets[id] do
      trusts[id] := UNTRUSTED;
      if is_reachable[id] & is_merge_source(id) & (target.role = IN_SYNC | target.is_copy_complete) then
        if is_proven(id) then trusts[id] := COMPLETE;
        elsif are_sources_complete & (target.role = IN_SYNC | !E6_UNPROVEN_COPY) then trusts[id] := IN_MERGE; end;
      end;
    end; end;
    if forall id: TargetId do trusts[id] = UNTRUSTED end then return; end;

    has_survivor := exists id: TargetId do trusts[id] = COMPLETE & is_running(id) end
      & (is_merging -> forall id: TargetId do targets[id].role = IN_SYNC -> targets[id].is_copy_complete end);
    for id: TargetId do
      if trusts[id] != UNTRUSTED & (has_survivor -> is_running(id)) then roles[id] := IN_SYNC;
      elsif is_reachable[id] & (has_survivor | source_count = 1 | is_merge_source(id)) then roles[id] := SYNCING;
      else roles[id] := NONE; end;
    end;
    epoch := epoch + 1;
    is_merging := !has_survivor & source_count > 1;
    for id: TargetId do assign_role(targets[id], roles[id]); end;
  end;
end;

-- The exception: every copy is damaged, at least one by returning to its earlier content, and no witness survives.
invariant "G1: every replica that serves, or one that merges, holds the acknowledged write"
  !is_acknowledged
  | (is_merging
     ? exists id: TargetId do targets[id].role != NONE & (is_running(id) -> targets[id].drive.write_sequence != 0) end
     : forall id: TargetId do targets[id].role = IN_SYNC & is_running(id) -> targets[id].drive.write_sequence != 0 end)
  | (exists id: TargetId do targets[id].write_loss = REVERTED end
     & forall id: TargetId do
       targets[id].write_incarnation != 0
         -> targets[id].write_loss != INTACT & targets[id].witnesses[targets[id].write_incarnation] = 0
     end);
