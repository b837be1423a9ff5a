# More prices were misread, for the third time

**Found by** two model testers, one of the fixes and one of the clients. Every import ended with 0.

| the file had | stored | cause |
| --- | --- | --- |
| `1999 GBp`, which is pence, beside `19.99 GBP` | 1999 | A code was put in upper case before it was looked up. |
| `Rs-500`, `Rs .50` | -500, 0.5 | [The last fix](import-misreads-prices.md) rejected only a stop that touched the letters. |
| `45k€`, `1,2 Mio€` | 45, 1.2 | Any three letters before a sign passed for a currency, for the sake of `US$`. |

**Fix.** The earlier fixes each forbade one more form. `Currencies` now lists what is allowed: a code, a sign, a code with a sign, or a known abbreviation or local sign. A stop or a dash may follow only `$`, `£`, `€`, or a code and a space.
A country's code before a sign was the first idea for `US$`, but `mn$`, `bn$` and `Md€` are countries too.

**Tests.** `MisreadingsTest` has fourteen such prices and one in XML, which were read before, and fourteen ordinary ones. The scripts hold.

**Cost.** `kr -5` and `CHF-5` are rejected, though they may be negative amounts. So is a local sign that is not in the list.
