/** What a row does to records with other ids than its own. */
@NullMarked
package com.cireda.ledger.service.records.relations;

import org.jspecify.annotations.NullMarked;
