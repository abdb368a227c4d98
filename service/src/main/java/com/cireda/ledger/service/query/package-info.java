/** As-of reads of members and sources. */
@NullMarked
package com.cireda.ledger.service.query;

import org.jspecify.annotations.NullMarked;
