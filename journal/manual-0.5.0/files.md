# Import, export and search

    bin/tessera import products.csv --to HOST:PORT --map sku=id --map manufacturer=brand
    bin/tessera search red kettle --to HOST:PORT --filter 'price<50' --facets brand
    bin/tessera export catalogue.ndjson.gz --to HOST:PORT

`--to` is any node. They use the [Java client](client.md), so they go on when a node fails. With secrets they take
[a key](security.md#clients).

## Import

The file is read to its end, to check it and learn how it is written, before any row is written. It may be gzipped, or `-` for standard
input. What comes from a pipe is first copied to Java's temporary directory, so nothing is written until the pipe ends.
A pipe that would take over three quarters of the free space there is refused. So is an empty one, which is all that a program leaves if it dies at once.

| `--format` | by default, for | holds |
| --- | --- | --- |
| `csv`, `tsv` | `.csv`, `.txt`; `.tsv`, `.tab` | A header that names an `id` column, then rows. |
| `json` | `.json` | An array of objects, or objects one after another. |
| `ndjson` | `.ndjson`, `.jsonl`, `-` | One object on each line. |
| `xml` | `.xml`, `.rss`, `.atom` | The `item`s or `entry`s of a feed such as Google Merchant's. `<g:price>` is the member `price`. |

**Every row is either written or listed**, on standard error, with its line and the cause. The exit status is 1 if any was
rejected. `--dry-run` lists them and writes nothing; it cannot tell which patches would find no listing, or which rows are [too old](#versions-and-deletes).

    line 1475: field "price": "69.71 gbp" is in a currency that other rows are not: convert it, or if all are, give --currency GBP
    Imported 3,164 listings in 2.3 s (1,356/s); 62 rows rejected.

An import is not one batch: shoppers see it arrive. It is safe to run again. One that is stopped waits up to 5 s for its last batches, and prints the `--from-line N` that skips what is done.
`N` is a line and a checksum, such as `113000:5f0c19ae`. If the input has changed, as every new export has, no row is skipped. A line alone skips rows of a file, but not of a pipe.

### Put or patch

| | each row | an empty cell | `NULL` in a table, `null` in JSON, `xsi:nil` in XML |
| --- | --- | --- | --- |
| By default | Creates its listing or replaces all of it, unless that looks like a mistake (below). | Absent | Absent |
| `--replace` | The same, with no such check. The last row with an id wins. | Absent | Absent |
| `--patch` | Sets its own fields. It is rejected if no listing has its id. | Left as it is | Removed |

    bin/tessera import ranks.csv --patch --to HOST:PORT      # id,popularity

In JSON, `""` is an empty cell where it cannot be a value: in a number, a time, a boolean, attributes, or a field that `--split` names.

By default the listings that the file would replace are read first. **The file is refused if one of them has a field or an attribute that its row lacks.** A later valid row with that id may supply it.

With `--patch`, a column such as `specs.colour` sets that attribute and keeps the others; a whole `specs` object replaces them all. The stored attributes are read first, and
the row is rejected if another client changes them before it is written.

Shops' exports continue a product on further rows, for its variants, images or translations. By default such a row is rejected:

- It repeats an id, and lacks a field of the earlier row. A file in which over 5,000,000 ids repeat, or that has over some 100,000,000 rows, needs `--replace`.
- In a table, it has no title, and either repeats a cell of the last row that has one or has none of that row's several texts and keywords. The title is the schema's
  first headline text field, or else its first text field.

### Files that are refused whole

Nothing is written, and the message names the line.

| cause | remedy |
| --- | --- |
| A gzip file is damaged or cut, or a `json` or `xml` file is malformed. No DTD is read, so that includes an entity such as `&pound;`. | |
| A quotation mark opens a cell that runs past its line and is not properly closed. One that spoils only its line rejects only that row. | Mend it, or `--no-quotes` |
| Most lines of a quoted cell would be whole rows without its quotation marks. | `--no-quotes`, or `--trust-quotes` |
| Tables with different columns were joined. | Import each alone |
| In XML, a number's `unit` attribute varies, or only some rows have it. | Convert it |
| A column outside the schema, such as `currency` or `weight_unit`, gives numbers several currencies or units. Exports are exempt. | Convert them, or take one with `--currency USD`. To keep all, make the column a field or rename it with `--map`. |
| The listings lie inside a wrapper, as in `{"products": [...]}`. | `--unwrap products`, `--unwrap hits.hits._source`; `--unwrap ''` if they do not |

With `--unwrap`, an object that is not in an array takes its wrapper's id if it has none. The wrapper's other members are dropped, and a note names them.
So are the attributes of an XML element that has text, but for a number's `currency`. A row whose number has another currency's sign is rejected.

### How values are read

A value is read only if it has one meaning, by itself or by what its own column proves. `19,99` proves a decimal comma, and
`31/01/2026` that the day comes first. Other columns prove nothing. A doubtful row is rejected, and the message names the option that would settle it.

| | needs no option | option |
| --- | --- | --- |
| Text | UTF-8, and UTF-16 or UTF-32 with a byte-order mark; what XML declares; any line ending | `--encoding windows-1252` |
| Tables | `,` `;` `\|` or tabs, with a space after each or none; blank rows; up to 19 lines above the header; a repeated header; a separator at the end of every row | `--no-quotes`, if `"` is ordinary text |
| Backslashes | One that is no escape, as in `AC\DC` | For `\n`, `\t`, `\0`, `\,`, `\"`, `\\` or `\u00e9`: `--backslashes unescape` for a dump of PostgreSQL or MySQL, with `--no-quotes` if it quotes no cells; `woocommerce`, which reads only `\n` in descriptions and `\,` in lists; or `keep` |
| Columns | Case, spaces, `_` and `-` do not count. | `--map COLUMN=FIELD`; `--map COLUMN=` drops one |
| Numbers | `1,234.50`, `1.234,50`, `1 234,50`, `1'234.50`, `19,-` | `--decimal point` or `comma`; for one field, `--decimal weight=point` |
| Prices | `$19.99`, `19,99 €`, `19.99 GBP`, if the whole column is in that currency | `--currency GBP` |
| Times | RFC 3339; with a zone, `2026-01-31 09:30`, `31.01.2026`, `1/31/2026 9:30 AM`, `31 Jan 2026` | `--time-zone UTC`; `--dates dmy`, `mdy`, `seconds` or `millis`; for one field, `--dates created=dmy` |
| Points | `52.52,13.40`, `[52.52, 13.4]`, `["52.52", "13.4"]`, with the latitude first | `--points lonlat` for the other order, as in Elasticsearch's arrays. If any point fits only that order, the column needs `lonlat` or `latlon`. `--decimal place=point`, if all are like `48,14`. |
| Lists | In a table, `["gift", "sale"]`; in a field of the schema also `['gift', 'sale']` | `--split 'tags=,'`, also for PostgreSQL's `{gift,"on sale"}`; `--split 'tags=\n'` |
| Booleans | `true`, `t`, `yes`, `y`, `1`, and `false`, `f`, `no`, `n`, `0`, in any case | |
| [Attributes](schema.md#attributes) | A JSON object, or a column or member for each as `specs.colour`. Numbers and booleans in it become text. | `--map Colour=specs.colour`; `--split 'specs.colour=,'` |
| No value | An empty cell; `NULL` and `\N` without quotes | `--null TEXT`, for each, in any format; `--null ''` for none |
| Codes | `="007"` is `007`. | `--trust-codes`, for an id, keyword or attribute that looks damaged by a spreadsheet: `4.00638E+12`, `4006381333931.0`, `1-Mar`. JSON gets only a note, unless such an id repeats. |
| A leading `'` | Taken off in a table that `export` wrote, and in numbers. Kept in `'47` and `'80s hits`. | `--apostrophes strip` or `keep`, for `'007` or `'=1+1` |

- `12.990` in a field of fewer than three places is under 13 only if its column has another value, such as `0.500`, that proves three places.
- `19.990000000000002`, a float's error, is read as `19.99`. Nothing else is rounded.
- A currency is dropped, and never converted. `Rs.500` and `Rs-500` are rejected, since the mark may be the abbreviation's. So are pence as `1999 GBp`, a scale as in `45k€`, and an XML `currency` that is neither a code such as `EUR` nor a sign.
- A year has four digits.
- In a field of the schema, `N/A`, `None`, `NaN`, `#REF!` and a quoted `"NULL"` may be a real value or a fault, so their rows are rejected until `--null` is given. JSON has a null of its own, so its strings are text.
- A keyword that holds `,` `;` `|` or a line break is one value, and a note names the `--split` that would make it a list.
- A keyword in a table that is nearly a list, such as `[12]` or `['a' 'b']`, is rejected. So, with `--split`, is a set or tuple such as `('a', 'b')`.
- `--null` and `--split` also apply inside lists and objects. A list outside the schema keeps a `null` in the place of a missing value.
- A row whose id is `Total` is rejected.
- MongoDB's `{"$oid": ...}`, `{"$date": ...}` and `{"$numberDecimal": ...}` are read as their values.
- A table's column outside the schema is stored as text. [Add](schema.md#adding-a-field) a numeric or time field before you import its column.

## Export

    bin/tessera export [FILE] --to HOST:PORT [-q WORDS] [--parts N] [--misfits FIELD] [selection]

It writes one snapshot, which holds every write acknowledged before it began, in the format that the name gives. Each replica sends one
part, and the parts are interleaved; `--parts 1` keeps rank order. It is a pin, so it must end within [`--max-pin-age`](commands.md#init).

A file gets its name only when it is whole, and keeps the permissions of one that it replaces. Standard output, a named pipe and a name such as `/dev/fd/3` cannot be taken back. So until the export is whole, what has been
written there ends in the midst of a listing, however the command dies. One that fails adds a line that no strict parser accepts. `import` exits with 1 on either.

NDJSON and tables have no end of their own, which leaves two cases. `--format json` and a name that ends in `.gz` have one.

- NDJSON of no listings has no bytes, like the output of a command that was killed as it started. `import` refuses both from a pipe. With `--misfits` it is one blank line, which imports.
- If another program, such as `head`, cuts an export between two lines, what is left is a valid, smaller one.

An untouched export imports as the same listings, in any format. It marks each [misfit](schema.md#adding-a-field), so that an import neither converts nor rejects it: in JSON the row has
`"tessera:misfits": ["grams"]`, and in a table the cell is `tessera:misfit "300"`. Without the mark it is read as any other value.
In JSON, a listing with a member that an import would take for something else, such as `Price`, also has
`"tessera:verbatim": true`. A listing's own member that starts with `tessera:` has that prefix twice. `--misfits` is for [converting values](schema.md#adding-a-field): it adds `tessera:was`.

A CSV or TSV file is for spreadsheets. `import` knows it by its quotation marks: it has them around every name but `id`, and around every cell.
If it has a member such as `Price` and not the field `price`, it ends with an empty column `tessera:verbatim`. Without that column, `import` asks for a `--map`.

- Text that a spreadsheet would take for a formula, a number or a date, or that is JSON, has an apostrophe in front: `'=1+1`, `'007`, `'Jan 5`.
  `import` takes it off; once a spreadsheet has saved the file again, give `--apostrophes strip`. Month names are known in English only.
- The columns are the schema's fields and any others that the first 200 listings have. If a later listing has another, the export
  fails and names it: give `--fields`, or use NDJSON.

### Versions and deletes

If the cluster has [versions](versions.md), the file carries them, in two more members or columns. `import` restores them.

    {"id": "a1", "title": "Red kettle", "stock": 2, "tessera:versions": {"whole": 1, "fields": {"stock": 3}}}
    {"tessera:deleted": "a2", "tessera:versions": {"deleted": true, "whole": 5}}
    {"tessera:versions": {"floor": 4}}

- A delete that had no version is not carried, so an import does not remove that listing from a cluster that has it. If versioned patches came before it, it has a row, which
  a cluster that has the listing rejects.
- Patches that wait for their put have a row with `"early": true` in its versions, and are imported as patches.
- The last row has the [version floor](versions.md#the-version-floor), if that is above 0. `import` raises the cluster's to it once every row is in, which needs an admin key. If a row was rejected, even before `--from-line`, it gives the command instead.
- A field's version follows its `--map`.
- `export --no-versions` writes only listings, as does `--fields`. An export with words or filters has versions, but no deletes and no floor.
- A row changes only the fields in which it is newer, and is counted if that leaves any out. It is listed as rejected if its listing stays absent, or keeps another value with the same version, as after an `add`.
- `import --no-versions` ignores versions, deletes and the floor, so every row applies, also over newer data. Use it for an export that you have edited, or on just the rows that a mistaken delete removed.

## Search

    bin/tessera search [WORD]... --to HOST:PORT [selection] [--sort price:asc] [--limit N] [--facets brand,tags] [--count] [--json]

It shows a table of hits. `--count` counts every match. `--json` prints the [whole answer](search.md), whose `next` goes to `--after`.

The table is of a search with the [`shopper` preset](search.md#search), unless you give `--preset none`. With `--json` or `--after` there is no preset, unless you give `--preset shopper`.

| selection | |
| --- | --- |
| `--filter brand=Acme --filter 'price<50'` | All must hold. Of several values for one field, any will do. |
| `--exclude condition=used` | None may hold. |
| `--fields title,price` | Only these, and the id. |
| `--prefix`, `--typos`, `--match most` | [Lenient matching](matching.md) |
| `--at SNAPSHOT` | An earlier snapshot that is still kept, by the token or the number that a read gave, as for [`at`](api.md). |

## Speed

600,000 generated listings (299 MB as NDJSON, 212 MB as CSV), with a primary and one standby on the same machine, their data in memory and their
heaps 1 GiB. The machine's 32 cores were overloaded by other work, so compare the rows with each other and not with the
[benchmarks](benchmarks.md). Each row has two runs of `time bin/tessera import FILE`.

| | seconds | the command's CPU, µs a listing |
| --- | --- | --- |
| NDJSON, into an empty cluster | 12.2, 11.4 | 56 to 57 |
| NDJSON, over the same listings | 11.3, 11.7 | 81 to 88 |
| NDJSON, over the same listings, `--replace` | 12.0, 14.4 | 58 |
| CSV, over the same listings | 10.5, 15.7 | 86 |

By default an import into a cluster that has listings reads its file once more, and exports every listing that it replaces. These figures lack that reading. To feed a faster primary, import several files at once.

An export of 1,200,000 reference listings as NDJSON, in one part, ran at 269,000 to 296,000 listings a second on that machine at `85579fd`.
