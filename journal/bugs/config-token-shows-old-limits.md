# A read with the token of a change of limits may show the old limits

**Not changed.** It is what the manual says, but the token invites a wrong hope.

**Found by** the core tester, a model: on a replica, `GET /v1/config?token=` showed the old limits 205 times of 300.

**Cause.** A token names a seq, and a change of limits takes none, so its token is the previous batch's, which the replica has already. `fresh` waits for a token too. The same holds for the start or the cancelling of a change
of the schema. No search or get can differ, and the replica shows the change once it has replayed the record.

**What was weighed.** Neither was built.

- *Giving these changes a seq.* It is one condition in `Config.answersAs`, but it reverses a released rule.
- *Having a read of the configuration wait for the primary's log position.* That is the right fix. `Latest` carries only a token, so it needs a new wire format, and such a read would fail while there is no primary.

Until then, a program that must see its change reads from the primary, or polls, as `tessera schema add` does.
