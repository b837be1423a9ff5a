# XGBoost's dropout and best iteration were ignored

**Found by** three models, working as testers and as a reviewer of 0.6.0.

**How it showed.** A model with `rate_drop` was stored, and every score was wrong (`xgboost-dropout-ignored`). One that had stopped early was scored with all its trees (`xgboost-best-iteration-ignored`).

**Cause.** The file was bound to records that passed over unknown members. Since 3.3, XGBoost saves dropout as `gbtree` with a `weight_drop`.

**Fix.** `XgBoostFile` and `LightGbmFile` list each member as read or harmless, and refuse any other by its name. Only XGBoost's `attributes` are open, since a program may put its own notes there.
Leaves are multiplied by their weights, in the older layout of `dart` too. Trees end at `best_iteration`.

XGBoost's two interfaces differ there. We follow that of scikit-learn, whoever wrote the file, since the best iteration is the one that was validated.

A model that is already stored has lost those members, so it must be sent again.

**Test.** `ModelFilesTest`, with two more files that XGBoost 3.4.2 wrote. Once, 161 further models of XGBoost 1.7.6, 2.1.4 and 3.4.2 were read: six objectives, each with dropout, early stopping, both, forests, pruning and constraints.
None was refused, and each gave its library's margins for 600 rows within 2e-6.

**Found afterwards,** by a model that tested this fix: XGBoost 3.4 writes `-Infinity` for some splits under monotone constraints, and such a file was refused, as in 0.6.0. It is now read, and `ModelFilesTest` has one. Our own constrained models had no such split.

**Cost.** None to a search. A future release of either library that adds a member is refused until it is listed.
