# Variants switched off the typos of a synonym

**Found by** a model that [tested the executor](../testing-the-executor.md), before any release counted by groups.

**How it showed.** A rule led from `trainers` to `sneakers`. Under `"distinct": "product"`, `trainers` found a product called "Snaekers" until one spelt "Sneakers" got its tenth size. Typing `sneakers` still found both.
[`synonym_variants.py`](../../experiments/testing-the-executor/synonym_variants.py) shows it with made-up words on real nodes, in both layouts.

**Cause.** `GroupCensus` counts groups only for a counter that can list its listings. The question whether a synonym's word is spelt right had a plain counter, so [the earlier mend](variants-count-as-products.md) passed it by. The oracle counted listings there too.

**Fix.** Both count groups. No other question asks for more than one listing with a plain counter. `VariantsTest` has the case, and failed with ten sizes.
