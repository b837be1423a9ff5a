# Changing the cluster while it serves

## One path for every change

Limits, synonyms, fields and formats all change through a `CONFIG` record. A request names a change, not a whole configuration, and the
primary applies it to the newest one in its log. So two operators cannot undo each other, and since every change is safe to apply twice
none needs an idempotency key.

Keeping the configuration in the coordinators was the other choice. It would put them on the read path, and a snapshot could not
say which configuration it had. They keep only the first one.

A change that changes nothing is still logged. Answering at once would let a deposed primary confirm a value that its successor had
already replaced.

## Stopping

A handover existed, but SIGTERM did not use it, and a standby that simply vanishes costs nothing only while the other is healthy. A stopping node
now tells the group, and waits until it is no longer listed. Two details came from working through three nodes:

- A new primary needs a standby before it can commit. If the only other node is still catching up, that has to be the one that is
  leaving. So a leaving node is the last choice, and not a forbidden one.
- `can_fail_over` used to turn true as soon as a restarted node answered. It now needs two serving nodes beside the primary.

Reads are answered to the end of the delay, although the node is unready. Refusing them would steer our own client away a little sooner, and
fail every request that a load balancer still sends.

Three machines, each with a coordinator and a node, and with secrets, were upgraded in turn while five Java sessions wrote and read their writes and a sixth exported.
Each node was the primary when it was stopped, and stopped in about 3 s. None of 12,794 requests and 9 exports failed; the slowest write with its read took 0.86 s.
Following that by hand showed that the pacing needed a script to poll and parse JSON, so `status --wait` now does it.

Under a real systemd, `systemctl restart tessera-coordinator tessera-node` stopped both at once, although the node's unit is ordered after the coordinator's. The handover would then run
while the ensemble elects a leader. The guide now gives one command for each.

## Formats

Each node could have put its formats in the registry or in every heartbeat. Instead the primary asks, and only while it reads something newer
than the cluster uses, so outside a rollout this costs nothing. A node learns what the cluster uses from the same place as the data:
the `CONFIG` record, which comes before anything in the new format, or the first reply of a copy.

There is only one version of each format so far. The negotiation is tested with nodes that claim a wider range; no second encoder
exists to be chosen. A new analysis version alters answers, and would need [second editions](adding-a-field.md) as a new field does.

Reading the code for this turned up a trap: a log record or a segment of an unknown version counted as damage, so a node that was rolled back one release
too far would have emptied itself. It now stops and deletes nothing.
