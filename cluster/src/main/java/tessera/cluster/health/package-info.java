/**
 * Is this node doing worse than its peers, and what follows? Meters measure, and {@link
 * tessera.cluster.health.HealthPolicy} alone decides. Nothing here is needed for safety: any node
 * may claim at any time, and serves whatever it is sent. On the loop.
 */
@NullMarked
package tessera.cluster.health;

import org.jspecify.annotations.NullMarked;
