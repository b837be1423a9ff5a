# Points with the longitude first were stored the wrong way round

**Found by** the shop tester, a model. Of a dump of Elasticsearch, Seattle was rejected and New York went to Antarctica.

**Cause.** Each point was read alone, with no evidence from its column and no option for the order.

**Fix.** The first reading notes any point that is on earth only with its longitude first. Then every row of that column that could be so is rejected, until `--points` gives the order.

**Options.** Turning the column round on that evidence, as is done for days and months, would misplace a whole European catalogue for one mistyped `152.5`. Unlike a date, a point has a documented order, so evidence against it raises a doubt and settles nothing.
A column whose longitudes are all within 90 degrees proves nothing, and is read in the documented order.

**Test.** `PointsTest`, whose cases for this failed before.

**Cost.** One such typo holds back the doubtful rows until `--points latlon` is given.
