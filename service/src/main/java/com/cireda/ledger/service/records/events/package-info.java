/** The row logs of visits, orders and lists, and their readings in the record directory. */
@NullMarked
package com.cireda.ledger.service.records.events;

import org.jspecify.annotations.NullMarked;
