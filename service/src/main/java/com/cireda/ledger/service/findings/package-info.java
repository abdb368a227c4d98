/** Follows findings through identity changes, and files those that a reviewer resolves. */
@NullMarked
package com.cireda.ledger.service.findings;

import org.jspecify.annotations.NullMarked;
