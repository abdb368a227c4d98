/** The review queue. */
@NullMarked
package com.cireda.ledger.service.reviews;

import org.jspecify.annotations.NullMarked;
