# Importing files that people saved

## The problem

A catalogue arrives as whatever a spreadsheet or an old system wrote. `1,234` is a thousand in Chicago and one in Berlin, and `01/02/2026` is
two dates. A wrong guess raises no error: it sells a sofa for a thousandth of its price.

## How a value is read

These are reasoned, and not measured.

| option | why not, or why |
| --- | --- |
| Accept only JSON's spellings | Safe, but nearly every saved file then needs a script first, and the guessing moves there. |
| Guess each cell, or go by the machine's locale | `1,234` beside `19,99` is read by another rule than its neighbour, silently. |
| Read the whole file first | It proves the most, but cannot read a pipe, and reads a large file twice. |
| List every meaning of a cell, and let the first 1,000 rows choose | Chosen. A cell with one meaning proves the convention for its column. With no proof, or with proof of both, an ambiguous cell is rejected, and the message names the option. |

One default is kept: in a file separated by commas, the decimal mark is a point unless the rows prove otherwise.

The same rule decides the rest. A time without a zone is refused until `--time-zone` is given, which costs nearly every spreadsheet a second
run. A currency sign is dropped only if the whole column has it. In the Google half of the Amazon-GoogleProducts data, 62 of 3,226 prices read
like `69.71 gbp` among bare numbers. Stripping letters would have stored pounds as dollars; instead 3,164 rows go in and 62 are listed by line.

The limit of 1,000 rows and that default were both wrong, and are gone: see [reading the whole file](import-whole-file.md).

## Bad rows

The cluster refuses a whole batch for one bad line, and the client's writer then halves it until the line stands alone. That is about twenty
requests for each bad row in a thousand, and `--dry-run` could not use it. So the importer runs the server's own parser on each listing
first. It pays by parsing everything twice: with that, a listing costs it 17 to 21 µs of CPU.

## Resuming

A checkpoint file or a key for each batch could make a second run apply nothing twice. But every row is a `put`, so applying it twice is
harmless, and the only thing worth saving is time. The command prints the first line that is not known to be durable, and keeps no state.
A CSV of 1,200,104 listings was interrupted after 235,000 and run again from that line; its export then had the same MD5, sorted, as the
original.

## Text in spreadsheets

Quoting does not keep `=1+1` or `007` as text, since spreadsheets convert after unquoting. `="007"` does, but is a formula, which every other reader
then gets wrong. An apostrophe in front is visible and harmless, and the importer removes it just where the exporter would have added it.

The first rule covered formulas and anything made of digits and punctuation. Then 28 awkward titles went through LibreOffice Calc, with its
detection of dates on, and back. No formula appeared, but `Jan 5`, `Sept-2` and `10:30 AM` came back as other text. They are now guarded. Guarding
every word beside a number would have been simpler, and would have put an apostrophe on `iPhone 12`. Excel was not tried.

## Speed

On an overloaded machine the importer ran about as fast as the benchmark's own loader: 44,000 listings a second from NDJSON and 40,000 from CSV,
against 41,000, at the median of three. In the one round in which the machine was quieter, CSV fell behind, 40,000 against 75,000, though the
load rose during that round. Alone it read 130,000 to 155,000 a second there. It was not timed on a quiet machine, where one reading thread
may be the limit before the primary is.
