# With no locale, arguments were garbled

**Found by** the clients tester, a model. As under cron, `export --exclude brand=Müller` excluded nothing, and exited with 0.

**Cause.** In the C locale the JVM decodes arguments as ASCII, and turns other bytes into U+FFFD.

**Fix.** The launcher sets `LC_ALL=C.UTF-8` if `locale charmap` says ASCII or complains. Looking only for `C` and `POSIX` would miss a locale that is named and not installed, which containers often have. An argument that still holds U+FFFD
is refused. The commands also format with the root locale, so that a printed `--from-line` has ASCII digits everywhere.

**Test.** `FilesIT.argumentsMeanTheSameWithNoLocale`.

**Cost.** One small process at each start. U+FFFD itself cannot be an argument.
