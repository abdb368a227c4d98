package com.cireda.ledger.server.scrub;

import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.store.Store;
import java.util.List;

/**
 * An open replica that has caught up.
 *
 * @param appliedTime the system time through which {@code store} has every commit
 * @param peers the other nodes that store it
 */
public record ScrubTarget(int storeId, Store store, long appliedTime, List<NodeAddress> peers) {}
