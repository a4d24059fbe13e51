/**
 * What a metadata node serves over HTTP. It learns all of it by RPC, as any client would. The
 * reasons and the measurements are in journal/watching.md.
 */
@NullMarked
package roost.web;

import org.jspecify.annotations.NullMarked;
