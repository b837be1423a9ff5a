# A connection stayed with the wrong node for good

Found by the model tester of safety between groups.

## How it showed

Two standbys restarted with each other's IP addresses, and their host names followed 3 s later. Neither rejoined in 90 s, and writes stopped, with one partition as with two.

## Cause

A connection was kept while it carried messages and its other end showed signs of life. Any node shows those, and the heartbeats kept it from falling idle. So the name was never looked up again.
Connections for asks stuck in the same way: the wrong partition refused each ask, and stayed connected.

## Fix

[Messages and asks name their addressee](../naming-the-addressee.md), and any other node ends the connection.

## Tests

`SwappedAddressesTest.standbysAreFoundAgainOnceTheirNamesAreRight` and `readsFindTheirPartitionsAgain` fail under the weakenings `WRONG_NODE_KEEPS_CONNECTION` and `WRONG_NODE_KEEPS_ASKS`.
The simulator had no connections, and so could not have found this. It now keeps one that went astray until that is refused or idle, and random runs have the fault `SWAPPED_ADDRESSES`.
`PeerNetworkTest` and `PeerAsksTest` cover the real transport.
