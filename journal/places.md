# Places

## The problem

"Near me" was a box on two number fields. In the user trial 82 of its 423 hits were outside the circle, and no sort by distance was possible.

## How a point is held

| option | verdict |
| --- | --- |
| A tree of its own in each segment | A new segment format, and a moved listing could not be patched in place. Not built. |
| Cells as keywords | A move would re-index the listing, and the exact test still needs a column. Not built. |
| One long, latitude first | A circle of 25 km would list a band around the whole earth. Not built. |
| One long: a strip of 11.7 km, the longitude, and the rest of the latitude | Chosen. That circle is five or six ranges, and columns, patches and the index of values work as they are. |

## Distances

They must be the same on every node, so they come from `StrictMath`, in whole metres. That is slow, so two polynomials first bound the haversine from
both sides, and only a point near the edge needs the real thing. The same test keeps most matches from being measured for a sort.
The oracle uses another formula, from the two directions' sum and difference. Its random places gather at both poles, the date line and a pair of opposite points.

## Cost

`experiments/refined_searches.py`: 1M listings made of WANDS's products, its 480 queries with one facet, through HTTP, with no writes. Each figure is
microseconds of the node's processor time for a search, on four cores of a crowded machine, so only large ratios mean anything.
Listings and shoppers gather around 200 towns of very uneven size.

| | plain | shopper |
| --- | --- | --- |
| No place | 243, 254, 233 | 458, 681, 366 |
| Within 25 km | 289, 335, 402 | 500, 556, 443 |
| Nearest first, anywhere | 371, 391, 568 | 531, 556, 525 |

The polynomials and the growing circles of a sort were not timed by themselves.
