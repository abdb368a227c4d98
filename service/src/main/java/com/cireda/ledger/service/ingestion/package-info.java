/** Saving a source's rows, watermarks and quarantine items. */
@NullMarked
package com.cireda.ledger.service.ingestion;

import org.jspecify.annotations.NullMarked;
