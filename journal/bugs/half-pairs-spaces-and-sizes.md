# Three small misreadings

**Found by** a tester of the clients, a model.

| how it showed | cause | fix | test, which failed before |
| --- | --- | --- | --- |
| `getAll` and `where` of an id that was cut inside an emoji gave the listing with `?` there. | `getBytes` replaces half a surrogate pair. | The client escapes it. | `OddValuesTest` |
| `--filter 'specs.screen size=M'` was refused. | The pattern allowed no space in a name. | It does. | `SelectionTest` |
| With `prefix`, `1,000x2,0` missed "1,000x2,000". | A number that is cut inside a group was not looked for after the `x` of a size. | Its start includes the sides before it. | `QueryStartsTest` |

**Not changed.** `6,7` does not find "6,7,8". A query reads it as the decimal 6.7, and the manual promises cuts only inside a group or a fraction.

**Cost.** None was measured.
