/** What leaves the ledger: the event feed, subscriptions, the worklist and reports. */
@NullMarked
package com.cireda.ledger.service.outbound;

import org.jspecify.annotations.NullMarked;
