/** The directory of source records, which follows corrections across patients. */
@NullMarked
package com.cireda.ledger.service.records;

import org.jspecify.annotations.NullMarked;
