/** Decides whether a source's patient is the member, and which corrections apply. */
@NullMarked
package com.cireda.ledger.engine.patient;

import org.jspecify.annotations.NullMarked;
