/** The Ed25519 keys that sign packages. */
@NullMarked
package com.cireda.ledger.server.gateway.signing;

import org.jspecify.annotations.NullMarked;
