-- An exhaustive model, for rumur, of the content that a salvage takes below a fenced write (R11 of
-- docs/internals/protocol.md). Writes, reads and their repairs reach one block of two replicas in any order.
-- The holder then crashes, the writers are fenced, and only the mirror's report outlasts the mirror.
--
-- Not modelled: writes after the holder has left, which its successor has, full drives, and damage.

const
  WRITER_COUNT: 3;  -- Each writes once, with its id as the version.

  -- model/check disables each of these in turn, and expects a counterexample.
  R11_SUPERSEDED_WRITES: true;
  R11_ERASE_ONLY_SETTLED: true;
  R11_UNLISTED_VERSIONS: true;

type
  WriterId: 1..WRITER_COUNT;
  Version: 0..WRITER_COUNT;  -- 0 is the settled content before them.
  ReplicaId: enum { HOLDER, MIRROR };
  VersionSet: array [Version] of boolean;

var
  versions: array [ReplicaId] of Version;
  has_replied: array [WriterId] of array [ReplicaId] of boolean;
  is_complete: VersionSet;  -- A client may settle it.
  -- Of the holder.
  stored_versions: VersionSet;
  settled_version: Version;  -- In memory. The crash may lose it.
  has_superseded_write: boolean;
  -- Of the mirror.
  received_versions: VersionSet;
  unlisted_versions: VersionSet;
  highest_unlisted_version: Version;
  -- One read at a time.
  has_read: array [ReplicaId] of boolean;
  read_versions: array [ReplicaId] of Version;
  visible_version: Version;  -- The highest that a write acknowledged or a read returned.

function get_maximum(left: Version; right: Version): Version;
begin
  return left > right ? left : right;
end;

procedure apply_write(replica: ReplicaId; version: Version);
begin
  if version > versions[replica] then
    versions[replica] := version;
    if replica = HOLDER then stored_versions[version] := true; end;
  elsif replica = HOLDER & version < versions[HOLDER] & settled_version < versions[HOLDER] then
    has_superseded_write := R11_SUPERSEDED_WRITES;
  end;
end;

procedure complete_operation(version: Version);
begin
  is_complete[version] := true;
  visible_version := get_maximum(visible_version, version);
end;

function has_missed_mirror(version: Version): boolean;
begin
  return version != 0 & !received_versions[version] & !unlisted_versions[version] & version > highest_unlisted_version;
end;

function find_salvaged_version(): Version;
var version: Version;
begin
  version := 0;
  for candidate: Version do
    if stored_versions[candidate] & !has_missed_mirror(candidate) then version := candidate; end;
  end;
  return has_superseded_write ? versions[HOLDER] : version;
end;

startstate begin
  clear versions;
  clear has_replied;
  clear is_complete;
  clear stored_versions;
  clear received_versions;
  clear unlisted_versions;
  clear has_read;
  clear read_versions;
  settled_version := 0;
  has_superseded_write := false;
  highest_unlisted_version := 0;
  visible_version := 0;
end;

ruleset replica: ReplicaId do
  ruleset writer: WriterId do
    rule "replica answers a write" !has_replied[writer][replica] ==> begin
      apply_write(replica, writer);
      if replica = MIRROR then received_versions[writer] := true; end;
      has_replied[writer][replica] := true;
      if has_replied[writer][HOLDER] & has_replied[writer][MIRROR] then complete_operation(writer); end;
    end;
  end;

  rule "replica answers a read" !has_read[replica] ==> begin
    has_read[replica] := true;
    read_versions[replica] := versions[replica];
  end;
end;

rule "read repairs the lower replica, and returns" has_read[HOLDER] & has_read[MIRROR] ==>
var version: Version;
begin
  version := get_maximum(read_versions[HOLDER], read_versions[MIRROR]);
  if read_versions[HOLDER] < version then apply_write(HOLDER, version); end;
  if read_versions[MIRROR] < version then
    apply_write(MIRROR, version);
    if R11_UNLISTED_VERSIONS then unlisted_versions[version] := true; end;
  end;
  complete_operation(version);
  clear has_read;
  clear read_versions;
end;

ruleset version: WriterId do
  rule "mirror replaces an unlisted version by the bound" unlisted_versions[version] ==> begin
    unlisted_versions[version] := false;
    highest_unlisted_version := get_maximum(highest_unlisted_version, version);
  end;
end;

rule "holder settles its version" is_complete[versions[HOLDER]] ==> begin
  settled_version := versions[HOLDER];
end;

rule "holder erases the superseded write" settled_version = versions[HOLDER] | !R11_ERASE_ONLY_SETTLED ==> begin
  has_superseded_write := false;
end;

-- The holder can crash in any state.
invariant "G1: a salvage would go below an acknowledged or read version" find_salvaged_version() >= visible_version;
