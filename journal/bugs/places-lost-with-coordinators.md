# places-lost-with-coordinators

**Found by** a model, working as a tester.

**How it showed.** The coordinators were made anew with `init --cluster-id` while the nodes ran. A node of partition 1 later came back empty, and joined partition 0.

**Cause.** A node entered its place only when it started.

**Fix.** A running node looks at its place every few seconds, and enters it if it is missing and the coordinators serve its cluster. That also covers coordinators that go back in time.
While a record is lost, a new node waits the full 20 s for the others to do so. One that a roster names [goes to that group](restore-misplaces-nodes.md).

Entering the place with each new entry in the registry would need no timer. But the registry does not know the cluster, so nodes of an old one would have taken places in a restored one.

**Tests.** `GroupsTest.nodesKeepTheirPlacesWhenTheCoordinatorsLoseThem`, which fails under `LOST_PLACES_STAY_LOST`, and `soDoesOneThatIsEmptiedAtThatMoment`.

**Cost.** Up to 20 reads a second at the coordinators, from all nodes together. A replica that loses its disk before it has entered its place again goes to the smallest group, as a new node does.
