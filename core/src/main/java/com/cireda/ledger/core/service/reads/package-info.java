/** As-of reads of members and sources. */
@NullMarked
package com.cireda.ledger.core.service.reads;

import org.jspecify.annotations.NullMarked;
