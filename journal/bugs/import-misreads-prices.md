# `Rs.500` was stored as 0.50, and `N/A` as a value

**Found by** a tester of the clients, a model.

| how it showed | cause | fix |
| --- | --- | --- |
| `Rs.500` and `kr.99` became 0.5 and 0.99. | The abbreviation's stop was taken for a decimal mark. | A mark that touches a currency's letters or sign rejects the row, except after `$`, `£` and `€`. |
| `<price currency="978">250</price>` became 250978. | Any attribute was added to the number's text, or dropped if the text held it. | An attribute that names no known currency rejects the row. |
| `N/A` and `#REF!` in XML or JSON replaced real values. | Only tables had the check that the manual promises. | XML has it too. It was built for JSON as well and undone: JSON has a null, and an earlier release's export with the brand `None` no longer imported whole. The manual now says that JSON's strings are text. |

**Tests.** Three in `MisreadingsTest`, which failed before, and a listing in `MisfitsIT` for the export. The tester's scripts hold.

**Cost.** An XML feed with such a text needs `--null`. An element of a list is not checked, as it is not in a table.
