# Trying to break the last fixes of 0.6.0

A model that wrote none of them read four fixes, and tried the likeliest ways to break them on real processes.

- [A slot that changed hands behind the cursor](bugs/slot-changes-hands-behind-cursor.md) skipped or repeated a listing.
