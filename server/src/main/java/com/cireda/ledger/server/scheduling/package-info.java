/** The priorities that make background threads yield to requests. */
@NullMarked
package com.cireda.ledger.server.scheduling;

import org.jspecify.annotations.NullMarked;
