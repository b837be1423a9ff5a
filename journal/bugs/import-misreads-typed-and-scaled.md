# A typed number followed the file's comma, and a printed set kept its quotes

**Found by** the model tester of the clients. Its third case, `45k€`, is [with the other prices](import-misreads-more-prices.md).

| how it showed | cause | fix |
| --- | --- | --- |
| `{"$numberDecimal": "12.990"}` became 12990, if another row had `"19,99"`. | It was unwrapped to a string, and strings are read by the file's convention. | In a field of amounts it becomes a JSON number. |
| `--split` stored `{'gift', 'sale'}` as `'gift'` and `'sale'`, and a tuple with its parentheses. | Quotes were looked for only within square brackets. | Such a row is rejected. Reading each language's notation would be guessing. The tester of this fix found `"a","b"` and `set(['a', 'b'])` too. |

**Tests.** Two in `MisreadingsTest`, which failed before. The script holds.

**Cost.** With `--split`, `(red, white)` is rejected even where the parentheses are meant.
