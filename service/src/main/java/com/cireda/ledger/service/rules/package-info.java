/** Previewing and activating rules and terminology. */
@NullMarked
package com.cireda.ledger.service.rules;

import org.jspecify.annotations.NullMarked;
