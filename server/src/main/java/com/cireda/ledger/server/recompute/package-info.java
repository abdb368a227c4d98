/** Background evaluation of out-of-date members. */
@NullMarked
package com.cireda.ledger.server.recompute;

import org.jspecify.annotations.NullMarked;
