/** Parses a sync and renders its reply, in either representation. Nothing here blocks. */
@NullMarked
package com.cireda.ledger.server.gateway.sync;

import org.jspecify.annotations.NullMarked;
