/** Pipelined requests and replies between nodes, over mutual TLS. */
@NullMarked
package com.cireda.ledger.io.rpc;

import org.jspecify.annotations.NullMarked;
