package tessera.acceptance;

class RollingFromSecondReleaseIT extends RollingUpgrade {
  RollingFromSecondReleaseIT() {
    super(Release.SECOND);
  }
}
