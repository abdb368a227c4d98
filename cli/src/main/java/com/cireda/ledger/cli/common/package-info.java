/** What the commands of several packages share. */
@NullMarked
package com.cireda.ledger.cli.common;

import org.jspecify.annotations.NullMarked;
