/** Encodes, decodes and verifies the compact representation of a sync. */
@NullMarked
package com.cireda.ledger.client.compact;

import org.jspecify.annotations.NullMarked;
