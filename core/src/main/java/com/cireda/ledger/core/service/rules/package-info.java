/** Previewing and activating rules and terminology. */
@NullMarked
package com.cireda.ledger.core.service.rules;

import org.jspecify.annotations.NullMarked;
