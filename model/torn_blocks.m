-- An exhaustive model, for rumur, of the per-block decision about a damaged last commit (R7 of docs/internals/protocol.md).
-- Each block gets one write. Then all targets stop: any write may be torn, any map page damaged, and any log
-- end lost. The replicas merge, and afterwards any of them may leave the group.
--
-- A decision is one step, and no write follows the crash. Not modelled: witnesses and restored images
-- (witnesses.m), syncing replicas, and an operator's acceptance, which may undo acknowledged writes.

const
  TARGET_COUNT: 2;
  BLOCK_COUNT: 2;

  -- model/check disables each of these in turn, and expects a counterexample.
  R7_KEEP_INTACT_BLOCKS: true;
  R7_PROOF: true;
  R7_PER_BLOCK: true;
  R7_UNKNOWN_TAIL: true;
  R7_INTACT_MAP: true;
  R7_COMPLETE_SOURCE: true;
  R7_DETECTED_LOSS: true;  -- An assumption. Without it, a zeroed last header looks like an unwritten one.
  R8_COPY_TORN_VERSION: true;

type
  TargetId: scalarset(TARGET_COUNT);
  BlockId: scalarset(BLOCK_COUNT);
  BlockState: enum { PREVIOUS, WRITTEN, TORN, SUSPECT };
  Phase: enum { WRITING, STOPPED, MERGING, SERVING };

  Replica: record
    blocks: array [BlockId] of BlockState;
    is_member: boolean;
    has_torn_commit: boolean;
    has_unknown_tail: boolean;
  end;

var
  replicas: array [TargetId] of Replica;
  is_acknowledged: array [BlockId] of boolean;
  is_provable: array [BlockId] of boolean;  -- A replica with an intact log end and map lacked the write.
  phase: Phase;

function has_complete_entry(target: TargetId; block: BlockId): boolean;
begin
  return !replicas[target].has_unknown_tail & replicas[target].blocks[block] != SUSPECT;
end;

function proves_unacknowledged(target: TargetId; block: BlockId): boolean;
begin
  alias replica: replicas[target] do
    return replica.is_member & (R7_PER_BLOCK | !replica.has_torn_commit) &
           (!R7_UNKNOWN_TAIL | !replica.has_unknown_tail) &
           (replica.blocks[block] = PREVIOUS | (!R7_INTACT_MAP & replica.blocks[block] = SUSPECT));
  end;
end;

function may_roll_back(target: TargetId; block: BlockId): boolean;
begin
  return (phase = MERGING | phase = SERVING) & replicas[target].blocks[block] = TORN &
         (!R7_PROOF | exists other: TargetId do proves_unacknowledged(other, block) end);
end;

function get_merged_state(target: TargetId; source: TargetId; block: BlockId): BlockState;
begin
  alias local: replicas[target].blocks[block]; remote: replicas[source].blocks[block] do
    if remote = WRITTEN then return WRITTEN; end;
    if remote = TORN & local != WRITTEN & R8_COPY_TORN_VERSION & !proves_unacknowledged(target, block) then
      return TORN;
    end;
    if remote = PREVIOUS & local = SUSPECT & !replicas[source].has_unknown_tail then return PREVIOUS; end;
    return local;
  end;
end;

startstate
begin
  for target: TargetId do
    for block: BlockId do replicas[target].blocks[block] := PREVIOUS; end;
    replicas[target].is_member := true;
    replicas[target].has_torn_commit := false;
    replicas[target].has_unknown_tail := false;
  end;
  for block: BlockId do
    is_acknowledged[block] := false;
    is_provable[block] := false;
  end;
  phase := WRITING;
end;

ruleset block: BlockId do
  rule "acknowledge the write"
    phase = WRITING & forall target: TargetId do replicas[target].blocks[block] = WRITTEN end ==>
  begin
    is_acknowledged[block] := true;
  end;
end;

rule "stop all targets" phase = WRITING ==>
begin
  phase := STOPPED;
end;

ruleset target: TargetId; block: BlockId do
  alias replica: replicas[target] do
    rule "store the write" phase = WRITING ==>
    begin
      replica.blocks[block] := WRITTEN;
    end;

    rule "damage the data of the last commit" phase = STOPPED & replica.blocks[block] = WRITTEN ==>
    begin
      replica.blocks[block] := TORN;
      replica.has_torn_commit := true;
      for other: BlockId do
        if !R7_KEEP_INTACT_BLOCKS & replica.blocks[other] = WRITTEN then replica.blocks[other] := PREVIOUS; end;
      end;
    end;

    rule "damage an entry of the last commit" phase = STOPPED & replica.blocks[block] = WRITTEN ==>
    begin
      replica.blocks[block] := PREVIOUS;
      replica.has_unknown_tail := R7_DETECTED_LOSS;
    end;

    rule "damage the map page" phase = STOPPED ==>
    begin
      replica.blocks[block] := SUSPECT;
    end;

    ruleset source: TargetId do
      rule "merge the block" phase = MERGING ==>
      begin
        replica.blocks[block] := get_merged_state(target, source, block);
      end;
    end;

    rule "roll back the block" may_roll_back(target, block) ==>
    begin
      replica.blocks[block] := PREVIOUS;
    end;
  end;
end;

rule "start the merge"
  phase = STOPPED &
  (!R7_COMPLETE_SOURCE | forall target: TargetId do !replicas[target].has_unknown_tail end |
   exists target: TargetId do forall block: BlockId do has_complete_entry(target, block) end end) ==>
begin
  for block: BlockId do
    is_provable[block] := exists target: TargetId do
      has_complete_entry(target, block) & replicas[target].blocks[block] = PREVIOUS
    end;
  end;
  phase := MERGING;
end;

rule "complete the merge"
  phase = MERGING &
  forall target: TargetId do forall block: BlockId do
    !may_roll_back(target, block) &
    forall source: TargetId do get_merged_state(target, source, block) = replicas[target].blocks[block] end
  end end ==>
begin
  for target: TargetId do replicas[target].has_unknown_tail := false; end;
  phase := SERVING;
end;

ruleset target: TargetId do
  rule "remove the replica" phase = SERVING ==>
  begin
    replicas[target].is_member := false;
  end;
end;

invariant "G1: a replica serves the content before an acknowledged write"
  forall target: TargetId do forall block: BlockId do
    phase = SERVING & replicas[target].is_member & is_acknowledged[block] ->
      replicas[target].blocks[block] != PREVIOUS
  end end;

invariant "G4: a block awaits an operator although a replica proves its write unacknowledged"
  forall target: TargetId do forall block: BlockId do
    phase = SERVING & is_provable[block] -> replicas[target].blocks[block] != TORN
  end end;
