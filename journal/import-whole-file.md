# Deciding from the whole file

## The problem

Forty-two small files, invented and model-labelled, were imported at `3657139`. Most stored wrong data with exit status 0: `12.990 CLP` as 12.99, four
rows as one title, `\N` as a brand, a variant's row in place of its product. Two more faults needed no odd file. One of `id,popularity` wiped every other
field, and a gzip file with a damaged header between two members loaded in part, because the JDK's reader takes that for the end.

They share a cause. The importer wrote as it read, so it could only judge a row by what came before, and could never take a decision back.

## Two readings

| option | |
| --- | --- |
| More rules on the first 1,000 rows | The proof may be in the last row, and so may the damage. |
| Hold the rows in memory | Not bounded. |
| Read twice, and copy a pipe to a temporary file | Chosen. The first reading writes nothing, so it can refuse the file. A pipe no longer streams. |

600,000 listings, a primary and a standby in memory, on 32 cores with a load of 37 to 54 from other work. Two runs each, in turn:

| | before: seconds | CPU seconds | after: seconds | CPU seconds |
| --- | --- | --- | --- | --- |
| NDJSON, empty cluster | 12.3, 10.1 | 25.5, 23.4 | 12.2, 11.4 | 33.7, 34.3 |
| NDJSON, over the same listings | 8.3, 10.4 | 26.0, 22.9 | 11.3, 11.7 | 48.7, 52.5 |
| CSV, over the same listings | 8.8, 12.4 | 29.3, 26.8 | 10.5, 15.7 | 51.3, 51.4 |

The second reading costs about 40% more CPU and little time, since the cluster is what an import waits for. Reading the listings that are replaced costs more than that again.
We guessed that this was the JSON tree built for each, and took only their names from the parser. The CPU did not move (49.5 s before, 48.7 and 52.5 after), so
the cost lies elsewhere, perhaps in the 600 short exports. It was not profiled.

## Not wiping fields

These options were reasoned, and only the last was built.

| default | |
| --- | --- |
| Patch | A nightly full feed could then neither create a listing nor drop a field, and nobody would be told. |
| Refuse a file that lacks a field of the schema | Nearly every file lacks one, and fields outside the schema would still be wiped. |
| Compare with a sample of the cluster | Misses the rare field, which is the one that someone added by hand. |
| Read the listings that would be replaced; refuse if one has a field that no row has | Chosen. It is exact, and free in an empty cluster. `--replace` and `--patch` skip it. |

## Rules that may only refuse

A stray quotation mark makes valid CSV, and a continuation row is a valid row, so each needs a rule of thumb. Such a rule never changes a value. It only
refuses, and names the option that overrules it. A cell is taken for swallowed rows if at least two of its lines, and most of them, would be whole
rows. One line was not enough even on paper: in a last column the first line always fits, and a sentence may have the right number of commas.

After a bad quotation mark we first meant to reject its line and read on from the next. But where the cell runs over several lines, those may be a description,
and some would pass for rows. So reading goes on only if the parser failed on the row's first line. It is given one line at a time, which is how that line is known.

Proof from another column was trusted before: a rating of `4.5` showed that `75.000` was 75. Scraped files mix the two. Now three places in a field that
holds two need proof in the same column.

`N/A` and `NaN` in a number were at first read as no value. Saving a sample with those in it showed a price vanish without a word, so they are rejected again. Only
unquoted `NULL` and `\N` need no option, and they get a note.

## The export's side

An export's gzip file had a member for each piece, so that threads could compress apart. Cut between two, it was a whole gzip file. It is now one member
made of flushed blocks, as pigz writes it, with one checksum.
