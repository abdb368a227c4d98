/** The services of one gateway, joined. */
@NullMarked
package com.cireda.ledger.service.api;

import org.jspecify.annotations.NullMarked;
