# An XML import dropped equal repeats

`xml-repeats-dropped`, found by a model that read the code. Sides of 40, 40 and 25 were stored as 40, 25. To keep `<title>` and `<g:title>` as one value, any element equal to the only earlier one was dropped.

Now each namespace counts its own repeats of a value, and the list has as many as the namespace with most. Comparing only the namespace of the first value was simpler, but would double a whole list that a feed gives under both.
