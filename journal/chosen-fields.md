# Searching some fields: `in`

## The problem

A model that played a marketplace found that English `hose` put trousers first, through their German titles. `q` searched every field, and [a word's list](words-by-field.md) says only
whether a listing has it, and whether in the headline. Whatever mends that must cost nothing to a shop that does not use it, and must not need the matching core, which was being rebuilt at the time.

## Options

| option | outcome |
| --- | --- |
| Read the holders' stored text | Dropped on reading. Under `most` it reads every holder of every word, and a new phrase already costs 7 to 10 times a page that way. |
| A mask of fields in each posting | Dropped on reading. It changes every codec and kernel, and every shop pays. |
| Lists only of exceptions, such as a word that the brand has and the title lacks | Dropped on reading. Every put pays, and a plan would need subtraction. |
| Sets of fields that the schema declares, each with one list for a word | Dropped. A page would cost no more than without, but each set is another copy, and a request could name no other. |
| A new kind of term for a field's word, as in commit 58ce59d5 | It worked there, but the dictionary walk, the lists of starts and the caches each had to know of it. Fields had no stored lists of starts, and scores read the whole headline. |
| **An ordinary word with its field's mark in front** | Chosen. Stems are marked so already. The dictionary, the stored lists of starts, merges and every cache take such words as they are. |
| **The headline bit, if the fields are just the headline's** | Kept beside it. It needs no lists, so it works on any schema and on data of any release. |

So `in` changes only the terms that a word resolves to (`SearchedFields.indexed`). A word is the union of its fields' lists, and a phrase of several words is a conjunction of those, since it may span fields.
Typos are still found among the unmarked words, of which any superset will do. The keys of cached matches spell their terms, so two choices of fields share no entry.
The one hole was a word that is only a start under the headline bit, whose key did not say so. It now does.

For scores, each value in a listing's headline tokens follows a mark of its field. No query has that token, so a search without `in` reads past it, and one with `in` first drops the other fields' values.

## Lists by field are not always on

They index each word twice. With 500,000 listings a put took 134 µs of the primary against 122, and a node's directory 340 MB against 296. The earlier attempt saw 69 against 63 µs, and 570 against 463 MB.
So `index_by_field` is the default only where fields name two languages or more, which is where `in` is needed to be right. Elsewhere a request that needs it gets a refusal that names it.

The worst known text grew to 1,141 times its size while it was indexed by field, past the 1,000 that a flush allows for. A listing's bytes now count twice there (`Document.weight`).

## What a page costs

    java -DindexByField=true -Dlistings=500000 -Dupdates=3000 -Dshoppers=2 -Drounds=4 -DturnMillis=150 -cp 'lib/*' experiments/FieldsCost.java WANDS_DIR DIR

Microseconds of a replica's search threads, through HTTP, and the others as multiples of that. Each half is one run, with the cluster and the driver on two cores of a crowded machine.
The cases take short turns. **It was not run at 4M under 60,000 updates a second**, for want of cores and disk.

| page | by field: no `in` | title and class | title | title and description | not by field: no `in` | the headline |
| --- | --- | --- | --- | --- | --- | --- |
| shopper, recurring | 401 | 1.25 | 1.08 | 1.14 | 456 | 1.04 |
| shopper, new | 402 | 1.10 | 0.96 | 1.38 | 509 | 0.96 |
| plain, recurring | 214 | 1.06 | 0.89 | 1.21 | 245 | 1.04 |
| plain, new | 275 | 1.15 | 1.00 | 1.37 | 334 | 1.07 |
| typing, new | 547 | 1.09 | 0.94 | 1.25 | 677 | 1.00 |

The cost grows with the number of fields, and more than two were not timed.

## Synonyms

A table of rules for each choice of languages would be exact, but a large one takes long to read, and any key could ask for many. So there is one, read by the schema's analysis, and a search only says which languages it has.
The price is small: under `in`, a German stop word in a rule that names no language still counts, as it does without `in`. A rule that names its language is read by that language alone.
Its synonyms are sought by their stems, as [those that a stem leads to](bugs/empty-german-field.md) already were.

## Sidebars, in the same work

A facet's `depth` and `q` only sieve the values that were counted, as `prefix` does. So no counter changed, and a listing must hold each path at which it is to be counted, as it must for filters.

An `exclude` of 3,000 sellers added 1.3 to 2.2 ms to those pages. That is far under the 10 ms after which any search becomes heavy, so twenty excluded keywords now count as one value.
Nothing was done to make the list itself cheaper. Attributes that hold numbers were not built.
