/** Answers that the services return. Times are microseconds since the Unix epoch. */
@NullMarked
package com.cireda.ledger.service.view;

import org.jspecify.annotations.NullMarked;
