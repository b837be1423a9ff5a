# One product's variants hid the others

`variants-switch-off-typos` and `variants-fill-the-window`. **Found by** a model that tried the product as a marketplace's search team.

**How it showed.** Under `"distinct": "product"`, `addidas` found 41 products until a misspelt one got its tenth size, and then only that one. Four belts in 30 variants left "Summer dress" last and unscored for `summer dress`.

**Cause.** `distinct` was the last layer of a search. The rule of ten, the words given up and the window all counted listings.

**Fix.** All three [go by groups](../variants.md). `VariantsTest` has both cases, in one index and in three partitions.
