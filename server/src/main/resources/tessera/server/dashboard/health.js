// One line on how the whole cluster stands. Every read and write needs every group, so the worst group decides.

export const groupName = ({ partition }) => (partition === null ? "the primary's group" : `partition ${partition}`);

function lackOfLeader(cluster) {
  const leaderless = cluster.groups.filter((group) => group.leader === null);
  if (!leaderless.length) {
    return undefined;
  }
  const partitions = leaderless.map((group) => group.partition).filter((partition) => partition !== null && cluster.partitions > 1);
  const builders = partitions.length === 1 ? `Partition ${partitions[0]} has no builder` : `Partitions ${partitions.join(", ")} have no builder`;
  const lack = cluster.primary !== null ? builders : partitions.length ? `No primary, and ${builders.toLowerCase()}` : "No primary";
  return `${lack} that can commit${cluster.waiting_for.length ? `; waiting for ${cluster.waiting_for.join(", ")}` : ""}`;
}

const isShortOfDisk = (node) => node.trouble === "is short of disk";

function barToWrites(cluster, group) {
  const name = cluster.partitions > 1 ? groupName(group) : "the primary";
  const present = cluster.nodes.filter((node) => node.partition === group.partition && !node.missing);
  if (present.every((node) => node.name === group.leader)) {
    return `Writes have stopped: ${name} has no standby`;
  }
  const leader = present.find((node) => node.name === group.leader);
  if (leader?.trouble?.startsWith("cannot ")) {
    return `Writes have stopped: ${name} ${leader.trouble}`;
  }
  if (leader && isShortOfDisk(leader)) {
    return `Only deletes are taken: ${name} is short of disk`;
  }
  // A leader keeps to its standbys' room.
  const standbys = present.filter((node) => node.role === "standby");
  return standbys.length && standbys.every(isShortOfDisk) ? `Only deletes are taken: ${name} has no standby with room` : undefined;
}

/** Returns the line, and the class of its badge. */
export function judge(cluster, status, troubles) {
  const stopped = lackOfLeader(cluster) ?? cluster.groups.map((group) => barToWrites(cluster, group)).find(Boolean);
  if (stopped) {
    return [stopped, "bad"];
  }
  const { following } = status;
  if (following && "deposed_after_seq" in following) {
    return [`Deposed by its follower after seq ${following.deposed_after_seq}`, "bad"];
  }
  if (following && "heir" in following) {
    return [`Its source has handed over to cluster ${following.heir}`, "bad"];
  }
  if (following && !status.serving) {
    return [following.copying ? "Copying its source" : following.source_primary ? "Catching up with its source" : "Its source does not answer", "bad"];
  }
  if (following && cluster.can_fail_over && !troubles) {
    return [`Following its source, at most ${following.lag_ms} ms behind`, ""];
  }
  if (!status.serving) {
    return ["This node is catching up", "bad"];
  }
  if (!cluster.can_fail_over) {
    return ["Serving, but cannot fail over", "warn"];
  }
  return troubles ? ["Serving, but needs attention", "warn"] : ["Serving, and can fail over", ""];
}
