/** Gateway-side logic: plans log entries and assembles answers, over the {@code Cluster} port. */
@NullMarked
package com.cireda.ledger.service;

import org.jspecify.annotations.NullMarked;
