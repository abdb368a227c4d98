/** Code that exists only for the data of earlier releases. */
@NullMarked
package com.cireda.ledger.core.service.legacy;

import org.jspecify.annotations.NullMarked;
