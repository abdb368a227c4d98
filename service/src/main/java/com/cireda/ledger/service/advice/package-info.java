/** Joins stored states with freshness, charts and explanations. */
@NullMarked
package com.cireda.ledger.service.advice;

import org.jspecify.annotations.NullMarked;
