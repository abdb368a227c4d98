/** Snapshots for reads and optimistic transactions for writes, over the {@code Cluster} port. */
@NullMarked
package com.cireda.ledger.service.transaction;

import org.jspecify.annotations.NullMarked;
