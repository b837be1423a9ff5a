# Small requests that silently meant something else

**Found by** the second clients tester, a model.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `pinned=red%2CL` pinned `red`. | The list was split after decoding. | It is refused, and a JSON list serves. Splitting first would misread `URLSearchParams`, which encodes the commas between ids. | `ProxiedTest` |
| `export --fields specs.colour` gave an empty column. | `fields` takes whole members. | The command refuses it. | `SelectionTest` |
| `--filter 'specs.colour!=blue'` matched nothing. | The `!` became part of the name. | `!=`, `==` and `<>` are refused. | `SelectionTest` |
| `[12]` was a keyword beside the list `[12, 13]`. | A list of numbers needed a comma. | The row is rejected, unless `--split` names the field. | `AmbiguitiesTest` |
| `--null` did nothing for XML and JSON. | Only tables read it. | It holds in every format. | `AmbiguitiesTest` |
| A patch of an object with no getters changed nothing. | Jackson writes it as `{}`. | It throws. | `OddValuesTest` |
| `get` of half a surrogate pair found `?`, and split a field's name at commas. | Both went into a URL. | The first throws, and the second uses `/v1/gets`. | `OddValuesTest` |

**Cost.** A program that encodes the commas between pinned ids must send a JSON list.
