# Ramps, candidates and another engine's hits

## The problem

`relevance` scores a window of the most popular matches. In the user trial a new listing with the exact title and +1,000 points came 1,430th, since
it never reached the window. A boost was all or nothing, and a vector engine's ids could be pinned, but not counted in one total and sidebar.

## Options

| option | verdict |
| --- | --- |
| Score every match, as `function_score` does | The cost grows with the matches, and every search stops early today. Not built. |
| A second rank field | It needs a second order of every segment. Not built. |
| Let the request name further ways into the window | Chosen. Each is an ordinary sorted page, so it has the indexes that sorts have. |

A ramp takes its two ends from the request, so no clock is read, and it is worked out in exact decimals, so every node agrees.

Each partition sends its whole `limit` of each list with its opening reply, and the gatherer cuts. Sending only a likely share would cost less with many
partitions, but needs further rounds for each list. That is not built.

## `also`

A `q` that is an id already makes a listing "have every word", and reusing that was the first idea. It is wrong here: ten ids from a vector engine
would count as ten exact matches and switch typos off, and they would all rank as perfect titles. So they are a third kind of match, after the exact
and the near ones, made of the named docs that no other part holds. Under `relevance` they are simply one more list of candidates.

## What went wrong

The first version scored a candidate by the key of its list's sort. The scorer reads from a hit's key how many words it lacks, so a price became a
grade, and `words` came out as 1.5. The differential test found it on its first run.

## Cost

Measured as in [words by field](words-by-field.md), in microseconds a search.

| | plain | shopper |
| --- | --- | --- |
| Without | 243, 254, 233 | 458, 681, 366 |
| A ramp | | 646, 500, 443 |
| And the 100 newest as candidates | | 1,391, 1,115, 1,021 |
| `also` with 100 random ids | 419, 516, 406 | 1,375, 1,484, 1,703 |
