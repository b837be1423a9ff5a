# An import guessed one column from another

`import-guesses-across-columns`, found by a model. Beside the price `19,99`, the weight `1.250` became 1250. Dates borrowed their order in the same way. And 20 USD and 2500 JPY both became prices, since no one read the `currency` column.

**Marks and dates.** The borrowing is deleted. A German table whose stock is `1.200` now needs `--decimal comma`. Columns may truly differ, so `--decimal` and `--dates` also take a field.

Deleting it opened a hole. In a comma-separated file `"1,250"` is over a thousand if its field cannot hold three places, and only the borrowed comma had kept that rule from German files. So another column may still raise a doubt, though it settles none.
Reading `1.200` in an integer field as 1200, its only storable meaning, was considered and dropped: it may be kilograms bound for the wrong field.

**Currencies and units.** A column outside the schema that names several refuses the file, as XML's `unit` attribute already did. Rejecting only the minority's rows would guess which currency the shop uses; `--currency` says so.
A schema that indexes the column means to have several. JSON gets a note, since it may be an export. Columns are known by name, in a few languages, so one with another name or one that `--map` drops goes unseen.
