/** Takes a batch's rows through the steps that file them. */
@NullMarked
package com.cireda.ledger.service.records.filing;

import org.jspecify.annotations.NullMarked;
