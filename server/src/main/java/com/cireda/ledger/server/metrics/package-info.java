/** Measurements that any part of a node records. */
@NullMarked
package com.cireda.ledger.server.metrics;

import org.jspecify.annotations.NullMarked;
