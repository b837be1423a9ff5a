# `import --map` rejected rows that a sink of patches had touched

**Found by** a model working as a tester. **Cause.** The versions and held values of fields were renamed, and their origins were not.

**Fix.** They are too, at no cost. `ExportsTest.versionsGoWithAFieldThatIsRenamedOrDropped` failed without it.
