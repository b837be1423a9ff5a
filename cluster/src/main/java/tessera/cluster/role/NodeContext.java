package tessera.cluster.role;

import java.util.Collection;
import java.util.Map;
import tessera.cluster.env.CoordinatorClient;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.NodePoller;
import tessera.cluster.env.StatusMessage.NodeReport;
import tessera.cluster.fresh.CommonSeq;
import tessera.cluster.fresh.Freshness;
import tessera.cluster.fresh.LatestTokenQueries;
import tessera.cluster.group.ElectionQuorum;
import tessera.cluster.group.Member;
import tessera.cluster.health.HealthPolicy;
import tessera.cluster.replication.BlobFetcher;
import tessera.cluster.replication.Children;
import tessera.cluster.replication.RecordAssembler;

/** The parts of a node that outlive any one role state. */
public record NodeContext(
    RoleTransitions transitions,
    LocalNode self,
    CoordinatorClient coordination,
    LogFallback fallback,
    NodePoller poller,
    HealthPolicy health,
    Freshness freshness,
    CommonSeq commonSeq,
    LatestTokenQueries latest,
    Children children,
    RecordAssembler assembler,
    BlobFetcher fetcher,
    GroupAgreement agreement) {
  /** Whether a takeover can be had if these nodes answer, with the logs that they have reported. */
  public ElectionQuorum weigh(Collection<Member> answering, Map<Member, NodeReport> nodeReports) {
    return new Evidence(coordination, nodeReports).ofTakeover(answering);
  }
}
