# A patch of specs.colour was acknowledged, and left the attribute as it was

**Found by** a model that tried Tessera as a marketplace would. A filter for the new colour found nothing, and one for the old colour returned `"specs.colour": "red"`.

**Cause.** Filters, facets and the import read `FIELD.NAME` as an attribute. A write took it for a member outside the schema. So did a put, `patch_where`, and `$stored`, where
`"specs.colour": null` held for a listing that had a colour.

## Options

| option | why not, or why |
| --- | --- |
| Refuse the name | Safe, and ten lines. But the only way left to change one attribute is to read the object and write it back under `$stored`, which a feed or the Kafka sink cannot do. |
| Set it under the field's version | Two late patches of different attributes then undo each other: the older is stale as a whole. |
| Set it, with a version of its own | Chosen. Any order of puts, whole-field patches and attribute patches ends the same. |

## How

- A put's dotted members move into the object as the line is read. A patch keeps them as members, so `FieldVersions` gives each a version under its name, with no new stored form.
  `Listing.patched` resolves them against the listing. An unchanged value still costs no indexing.
- A patch of the whole field is to its attributes what a put is to fields. The same method decides both, so ties, `or_equal` and the sink's origins follow without rules of their own.
- A field that loses its last attribute is absent. Otherwise "set, then remove" and "remove, then a stale set" would end in `{}` and in nothing.
- A field that holds a misfit refuses the patch, as `add` does, and so does a line that gives one attribute twice.
- 0.5.0 could read these versions, but as primary it would let an older put undo the attribute. So a versioned attribute patch waits for log format 6.

## Members that really have such a name

They exist because of this bug, or from before the field was added. A `restore` keeps them, and so does a put or patch that lists the name in `misfits`, which `import` does for an export's rows.
Any patch of the attribute removes the member, since it would show a value that is no longer true. With `misfits`, or beside the whole field, a `null` removes the member alone.

The first design gave the two separate versions. That needed new members in exports, the client and `--map`, for data that is an accident. They share one. The cost: a value of
such a member that is held for a deleted listing comes back from an export as the attribute.

## Tests

`AttributeWritesTest`: 22 of its first 29 cases failed before. `AttributeVersionsTest` compares random feeds with the oracle, which models attributes by itself.
Of its first 54 seeds two failed, on a restored `{}` beside the version of a removed attribute. The product kept the listing as it was given, which is right, and the oracle's
"put, then patches" dropped the empty object. The generator was first made to avoid that line. But a put without a version leaves just such a listing, and an export has it, so the line is back and the oracle is mended.
