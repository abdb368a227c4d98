/** Pages through lists that are spread over partitions. */
@NullMarked
package com.cireda.ledger.service.paging;

import org.jspecify.annotations.NullMarked;
