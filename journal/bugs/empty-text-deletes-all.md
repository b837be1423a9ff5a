# An empty value under `$not` opened a write to every listing

**Found by.** A model that tested the clients and connectors.

**How it showed.** `{"delete_where": {"$not": {"seller": ""}}}`, as from a script with an unset variable, deleted the whole catalogue.

**Cause.** The guard knew empty lists, objects, `words` and phrases, but took any string for a condition.

**Fix.** It takes a blank string as it does an empty list. A filter for the empty value itself still works.

**Test.** `WordsByFieldTest.norDoesAnEmptyValue`.

**Cost.** Whoever means it must add `"id": {"exists": true}`. The refusal does not wait for the formats to rise, since it changes no match and only keeps listings.
