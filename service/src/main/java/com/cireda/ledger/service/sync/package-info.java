/** Plans a sync's entry and assembles its reply. */
@NullMarked
package com.cireda.ledger.service.sync;

import org.jspecify.annotations.NullMarked;
