package tessera.index.segment;

/** A segment as one snapshot sees it: less the first {@code deleted} of its deletes. */
public record LiveSegment(Segment segment, Deletes deletes, int deleted) {
  public int liveCount() {
    return segment.size() - deleted;
  }

  public boolean isLive(int position) {
    return !deletes.contains(position, deleted);
  }

  /** Keeps the live positions of a batch. */
  public int keepLive(int[] batch, int count) {
    return deletes.removeFrom(batch, count, deleted);
  }

  /** The position of the live listing with this id, or -1. */
  public int find(byte[] id) {
    int position = segment.find(id);
    return position >= 0 && isLive(position) ? position : -1;
  }
}
