/** Code that exists only for the data of earlier releases. */
@NullMarked
package com.cireda.ledger.service.legacy;

import org.jspecify.annotations.NullMarked;
