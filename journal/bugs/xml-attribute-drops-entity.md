# An entity vanished from an XML attribute

**Found by** the clients tester, a model. In a feed that names a DTD, `id="caf&eacute;"` became `caf`, and pounds and yen lost their signs.

**Cause.** The JDK's parser supposes that the DTD, which it is told not to read, may declare the entity. In an attribute it then skips it, with no event.

**Fix.** `ExternalDtd` blanks the DTD's name, so the parser refuses the entity as it does in text, with its line. A DOCTYPE too far in for that is refused.
Two leads of the same tester went with it: `xsi:nil` was stored as a member `nil` and is now no value, and `<Item>` was skipped and is now a row.

**Options.** Refusing every DTD would refuse sound RSS 0.91. Reading it would let a feed make the command fetch a URL. Another parser would be a new dependency for one check, and was not tried.

**Test.** `XmlRowsTest`. Six of its seven cases failed before.

**Cost.** A feed with such an entity is refused whole, even if the attribute is not imported.
