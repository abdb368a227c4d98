/** Schedules the slices of a partition. Threads, storage and transport are passed in. */
@NullMarked
package com.cireda.ledger.core.apply;

import org.jspecify.annotations.NullMarked;
