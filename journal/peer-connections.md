# Peer connections: give up early, and never send again

## The problem

The protocol tolerates lost and late messages, so the transport need not be reliable. It does need to come back quickly. TCP doubles its
wait after each loss, so a connection that has sat through a partition stays quiet for up to as long again after the network heals.

## Options

1. **Leave it to TCP.** Measured below.
2. **`TCP_USER_TIMEOUT`.** The kernel gives up on unacknowledged data. It needs Netty's native transport, and does not notice a paused
   process, whose kernel goes on acknowledging. Not tried.
3. **Use the protocol's replies as signs of life.** They travel on other connections, and some messages have none. Not tried.
4. **The receiver writes one byte every 250 ms, and the sender closes after eight beats without one.** Chosen.

Two network namespaces joined by a veth pair, with a message every 50 ms. The cut removed the receiver's address, so packets vanished
without a reply. Milliseconds from healing to the first message, one run each:

| cut | 1 s | 1.8 s | 4 s | 7.5 s | 15.3 s | 30.6 s |
| --- | --- | --- | --- | --- | --- | --- |
| a plain TCP connection | 490 | 1,327 | 2,686 | 5,579 | 11,355 | 23,187 |
| ours | 491 | 143 | 251 | 993 | 803 | 85 |

The cuts were chosen to end soon after one of TCP's retries, so its row is near its worst. Ours is bounded by the 1 s that a connection
attempt is given.

Two details came from thinking about pauses. Silence is counted in beats of the sender's own timer, not by the clock, so a process that
wakes from a pause does not blame its peers. And a receiver whose loop is behind stops reading but keeps beating, so back-pressure is
not taken for a partition, which would drop the queue just when it is longest.

## The encoding

CBOR through Jackson, with the types found by reflection, so that a new message is one record and no codec. The price is names on the
wire: the smallest message is a frame of about 170 bytes. Between two networks in one JVM on loopback, once warm, one connection carried
144,000 small messages a second, or 1,490 MiB/s in messages of 1 MiB. Heartbeats are far below the first figure and log records travel as
opaque bytes, so a hand-written codec was not tried.

## A surprise about ports

`cluster up` first looked for free ports from 7400 upwards. With several clusters on one machine it failed within minutes: a stopped
cluster's ports look free, the next cluster took them, and the first could not start again. The search now begins at a hash of the directory.
