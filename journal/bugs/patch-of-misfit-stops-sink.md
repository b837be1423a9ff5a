# One patch of a misfit's attribute failed the Kafka sink for good

**Found by** a model that tested the connectors. It needs no fault.

**How it showed.** A listing's `specs` was text, and became a misfit when `specs` was made a field of attributes. One record that patched `specs.colour` then failed the task, again at each restart, with no dead letter.

**Cause.** That line is wrong only for the listing that it meets, so `invalid=skip` cannot skip it, and its batch is refused. The sink looked for the record at fault only after `too_large` and the floor's refusal.

**Fix.** It also halves a batch whose refusal names a line and a field. Any `invalid_request` would have been simpler, but one that is the sink's own fault would then send the whole topic to the dead letters.

**Test.** `KafkaVersionsIT.aPatchThatDoesNotFitItsListingGetsADeadLetter`.

**Cost.** None without such a record. With one, up to 14 more refused batches.
