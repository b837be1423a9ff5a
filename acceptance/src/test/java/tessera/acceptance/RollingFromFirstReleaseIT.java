package tessera.acceptance;

class RollingFromFirstReleaseIT extends RollingUpgrade {
  RollingFromFirstReleaseIT() {
    super(Release.FIRST);
  }
}
