/** Background work on CPU time that requests leave unused. */
@NullMarked
package com.cireda.ledger.server.scheduling;

import org.jspecify.annotations.NullMarked;
