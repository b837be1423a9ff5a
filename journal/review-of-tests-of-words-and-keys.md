# A review of changed tests of words and keys

A model that wrote none of these changes read each against 0.5.0. It asked whether the test is as strict as before, given the new behaviour. It ran only those that it tightened.

| test | verdict |
| --- | --- |
| `WordsByFieldTest` | The tester's rows are stricter, since a part of a title is not spared as a pasted one is. But the Dutch rows had left the preset's own `most`. **Tightened:** they ask both ways. |
| `NoHitIsLostTest`, random rules | Weaker than it need be: it guarded no near match at all. **Tightened:** with fewer than ten matches under `most`, every word that can be has been given up, so none may be lost. Typos stay with the oracle, since a rule may rightly end those of one word. |
| `NoHitIsLostTest`, the rest | As strict. Nine and ten matches pin the new rule. A split word is now compared within one field, since the score decides between fields. |
| `LostKeysTest` | Stricter. A refusal from before a jump must come back whole, and three new cases must not vouch. The previous formats are now held by all nodes and not by one, and are still what is recovered. |
| The server's `WritesTest` | Stricter on the unsafe side, with a settle that waits. But it let `settle` doubt a try 100 s too early, where it had pinned the millisecond. **Tightened:** a new case allows only as much doubt as the request took, so a slow machine cannot fail it. |
| `replay_keeps_old_sinks_losses.py` | Stricter: with the deletes, a lucky order no longer passes for a fix. It restarts all nodes at once, since only 0.5.0 upgrades node by node. |
| `MATCH_BY_NUMBER` | The same two rules, scenario and message. The call has moved. |
| `LOST_KEYS_PASS_FOR_UNUSED` | The same note is removed at the same place, in its new type. |
| `SETTLE_INTO_ALL_OF_THE_MARGIN` | The same: taking nothing from the share is the old count that stayed at 0. |
| `OFFSETS_ARE_READ_WITHOUT_A_RECORD` | New, and sound. It skips the record only for a request that raises nothing, and must fail at the deposed primary's answer. |
