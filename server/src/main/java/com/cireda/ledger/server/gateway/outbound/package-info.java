/** Delivers webhooks, and maintains the worklist and the counts of decisions. */
@NullMarked
package com.cireda.ledger.server.gateway.outbound;

import org.jspecify.annotations.NullMarked;
