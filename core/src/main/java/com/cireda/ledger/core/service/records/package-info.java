/** The directory of source records, which follows corrections across patients. */
@NullMarked
package com.cireda.ledger.core.service.records;

import org.jspecify.annotations.NullMarked;
