package tessera.cluster.post;

import tessera.cluster.env.Congestion;
import tessera.cluster.env.Coordination;
import tessera.cluster.env.Polls;
import tessera.cluster.env.Self;
import tessera.cluster.fresh.Freshness;
import tessera.cluster.fresh.LatestQueries;
import tessera.cluster.ship.Assembly;
import tessera.cluster.ship.Children;
import tessera.cluster.ship.Fetcher;

/** The parts of a node that outlive any one post. */
public record Parts(
    Host host,
    Self self,
    Coordination coordination,
    Fallback fallback,
    Polls polls,
    Congestion congestion,
    Freshness freshness,
    LatestQueries latest,
    Children children,
    Assembly assembly,
    Fetcher fetcher) {}
