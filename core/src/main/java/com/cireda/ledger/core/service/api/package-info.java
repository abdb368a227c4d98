/** The services of one gateway, joined. */
@NullMarked
package com.cireda.ledger.core.service.api;

import org.jspecify.annotations.NullMarked;
