package tessera.cluster.group;

/**
 * One run of one node.
 *
 * @param incarnation random; renewed at every start, and when the node knowingly loses records
 * @param diskId random; renewed only when the node knowingly loses records
 * @param peer HOST:PORT, where other nodes reach it
 * @param http HOST:PORT, where clients reach it
 */
public record Member(
    String name, long incarnation, long diskId, String peer, String http, String zone) {
  /** The node as it would be after giving up its log. */
  public Member emptied() {
    return new Member(name, ~incarnation, ~diskId, peer, http, zone);
  }
}
