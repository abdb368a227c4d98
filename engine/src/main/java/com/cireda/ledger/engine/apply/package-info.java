/** Schedules the slices of a partition. Threads, storage and transport are passed in. */
@NullMarked
package com.cireda.ledger.engine.apply;

import org.jspecify.annotations.NullMarked;
