-- An exhaustive model, for rumur, of the rules that keep old metadata from leading (M1 to M4), with one group.
--
-- A backup is taken at any moment, also inside a commit, and is restored later. Targets restart with current,
-- restored or blank drives. The check: once an epoch that the backup does not record as active has served, the
-- restored metadata proposes none. Fences, deletions and revocations wait for the same majority as a proposal.

const
  TARGET_COUNT: 5;
  INITIAL_VOTER_COUNT: 5;
  MAX_REVISION: 3;
  MAX_RESTARTS: 2;
  MAX_VOTER_CHANGES: 0;

  -- model/check disables each of these in turn, and expects a counterexample.
  M1_MAJORITY: true;
  M1_REVISION_LAST: true;
  M2_MAJORITY: true;
  M2_NO_EARLY_COMMIT: true;
  M2_TERM_IDS: true;
  M2_EXTRA_VOTER: true;
  M2_ALL_VOTERS: true;  -- One extra voter makes up for only one restored target.
  M2_ALL_TARGETS: true;  -- A target without a vote can hold a replica.
  M3_OLD_MAJORITY: true;
  M3_NEW_MAJORITY: true;
  M4_PROPOSED_MEMBERS: true;
  M4_CONTINUOUS_MEMBER: true;

type
  TargetId: scalarset(TARGET_COUNT);
  Count: 0..TARGET_COUNT + 1;
  Revision: 0..MAX_REVISION;  -- 0 is a blank target.
  TargetSet: array [TargetId] of boolean;

  Metadata: record
    revision: Revision;
    voters: TargetSet;
    next_voters: TargetSet;         -- Equal to voters, except during a change.
    proposed_members: TargetSet;
    continuous_members: TargetSet;  -- Those whose incarnation is still the proposed one.
  end;

var
  store: Metadata;
  backup: Metadata;
  backup_state: enum { NO_BACKUP, TAKEN, RESTORED };

  is_verified: boolean;
  proposal_revision: Revision;  -- 0 unless this leader has proposed an epoch.
  voter_change_revision: Revision;
  -- Every target that does not prove the metadata stale. The others are absent, which is the worst case.
  registered: TargetSet;

  stored_revisions: array [TargetId] of Revision;
  has_followed_leader: TargetSet;
  has_unrecorded_writes: TargetSet;  -- Of the last epoch that the backup lacks.

  restart_count: 0..MAX_RESTARTS;
  voter_change_count: 0..MAX_VOTER_CHANGES;

function count_members(targets: TargetSet): Count;
var count: Count;
begin
  count := 0;
  for t: TargetId do if targets[t] then count := count + 1; end; end;
  return count;
end;

function has_majority(voters: TargetSet; revision: Revision): boolean;
var votes: TargetSet;
begin
  for t: TargetId do votes[t] := voters[t] & registered[t] & stored_revisions[t] >= revision; end;
  return count_members(votes) > count_members(voters) / 2;
end;

function is_on_majority(revision: Revision): boolean;
begin
  return (!M3_OLD_MAJORITY | has_majority(store.voters, revision)) &
         (!M3_NEW_MAJORITY | has_majority(store.next_voters, revision));
end;

function has_enough_registrations(voters: TargetSet): boolean;
var counted: TargetSet; continuous: TargetSet; half_count: Count;
begin
  for t: TargetId do
    counted[t] := voters[t] & registered[t] & stored_revisions[t] != 0;
    continuous[t] := counted[t] & (has_followed_leader[t] | !M2_EXTRA_VOTER);
  end;
  half_count := count_members(voters) / 2;
  return count_members(continuous) > half_count |
         (count_members(counted) = count_members(voters) & (count_members(registered) = TARGET_COUNT | !M2_ALL_TARGETS)) |
         (!M2_ALL_VOTERS & count_members(counted) > half_count + 1);
end;

function is_changing_voters(): boolean;
begin
  return exists t: TargetId do store.voters[t] != store.next_voters[t] end;
end;

function can_commit(): boolean;
begin
  return is_verified & store.revision < MAX_REVISION;
end;

procedure erase_proposal();
begin
  clear store.proposed_members;
  clear store.continuous_members;
  proposal_revision := 0;
end;

procedure start_term();
begin
  voter_change_revision := store.revision;
  is_verified := false;
  proposal_revision := 0;
  -- A term id exposes a revision that the restored store has issued again.
  for t: TargetId do registered[t] := stored_revisions[t] <= store.revision & (registered[t] | !M2_TERM_IDS); end;
end;

startstate
begin
  clear store;
  clear backup;
  clear has_unrecorded_writes;
  store.revision := 1;
  for t: TargetId do
    store.voters[t] := count_members(store.voters) < INITIAL_VOTER_COUNT;
    stored_revisions[t] := store.voters[t] ? 1 : 0;
    has_followed_leader[t] := store.voters[t];
    registered[t] := true;
  end;
  store.next_voters := store.voters;
  backup_state := NO_BACKUP;
  restart_count := 0;
  voter_change_count := 0;
  start_term();
end;

rule "take the backup" backup_state = NO_BACKUP ==>
begin
  backup := store;
  backup_state := TAKEN;
end;

rule "restore the backup" backup_state = TAKEN & count_members(has_unrecorded_writes) > 0 ==>
begin
  store := backup;
  backup_state := RESTORED;
  start_term();
end;

rule "change the leader" begin start_term(); end;

rule "verify the metadata"
  !M2_MAJORITY | ((!M3_OLD_MAJORITY | has_enough_registrations(store.voters)) &
                  (!M3_NEW_MAJORITY | has_enough_registrations(store.next_voters))) ==>
begin
  is_verified := true;
end;

rule "commit before the verification" !M2_NO_EARLY_COMMIT & store.revision < MAX_REVISION ==>
begin
  store.revision := store.revision + 1;
end;

ruleset first: TargetId; second: TargetId; is_backup_inside: boolean do
  rule "propose an epoch"
    is_verified & (store.revision < MAX_REVISION - 1 | backup_state = RESTORED) &
    first != second & registered[first] & registered[second] &
    (proposal_revision != 0 | count_members(store.proposed_members) = 0 | !M4_PROPOSED_MEMBERS) &
    (!is_backup_inside | backup_state = NO_BACKUP) ==>
  begin
    assert backup_state != RESTORED "G2: restored metadata plans an epoch from former replicas";
    if !M1_REVISION_LAST then
      store.revision := store.revision + 1;
      if is_backup_inside then backup := store; end;
    end;
    for t: TargetId do store.proposed_members[t] := t = first | t = second; end;
    store.continuous_members := store.proposed_members;
    if M1_REVISION_LAST then
      if is_backup_inside then backup := store; end;
      store.revision := store.revision + 1;
    end;
    if is_backup_inside then backup_state := TAKEN; end;
    proposal_revision := store.revision;
  end;
end;

-- Only the members learn the revision of the activation.
rule "activate the epoch" can_commit() & proposal_revision != 0 & (is_on_majority(proposal_revision) | !M1_MAJORITY) ==>
begin
  if backup_state = TAKEN then has_unrecorded_writes := store.proposed_members; end;
  store.revision := store.revision + 1;
  for t: TargetId do
    if store.proposed_members[t] then
      stored_revisions[t] := store.revision;
      has_followed_leader[t] := true;
    end;
  end;
  erase_proposal();
end;

rule "rule out an earlier leader's proposal"
  is_verified & proposal_revision = 0 &
  (forall t: TargetId do store.proposed_members[t] -> registered[t] & stored_revisions[t] != 0 end |
   exists t: TargetId do
     registered[t] & (M4_CONTINUOUS_MEMBER ? store.continuous_members[t] : store.proposed_members[t])
   end) ==>
begin
  erase_proposal();
end;

-- Every target that has voted joins, and `leaving` leaves.
ruleset leaving: TargetId; has_removal: boolean do
  rule "start a change of the voters"
    can_commit() & !is_changing_voters() & voter_change_count < MAX_VOTER_CHANGES &
    (!has_removal | count_members(store.voters) > 2) ==>
  begin
    for t: TargetId do
      store.next_voters[t] :=
        (store.voters[t] | (registered[t] & stored_revisions[t] != 0)) & !(has_removal & t = leaving);
    end;
    store.revision := store.revision + 1;
    voter_change_revision := store.revision;
    voter_change_count := voter_change_count + 1;
  end;
end;

rule "finish the change of the voters" can_commit() & is_changing_voters() & is_on_majority(voter_change_revision) ==>
begin
  store.voters := store.next_voters;
  store.revision := store.revision + 1;
end;

ruleset t: TargetId do
  rule "vote" is_verified & registered[t] ==>
  begin
    stored_revisions[t] := store.revision;
    has_followed_leader[t] := true;
  end;

  ruleset revision: Revision do
    -- If every member of an epoch loses its commits, so does every copy of its writes.
    rule "restart"
      restart_count < MAX_RESTARTS & revision <= stored_revisions[t] &
      (revision = stored_revisions[t] | !has_unrecorded_writes[t] | count_members(has_unrecorded_writes) > 1) ==>
    begin
      if revision < stored_revisions[t] then has_unrecorded_writes[t] := false; end;
      stored_revisions[t] := revision;
      has_followed_leader[t] := false;
      registered[t] := registered[t] | revision <= backup.revision;
      store.continuous_members[t] := false;
      backup.continuous_members[t] := false;
      if proposal_revision != 0 & store.proposed_members[t] then erase_proposal(); end;
      restart_count := restart_count + 1;
    end;
  end;
end;
