/** What a metadata node serves over HTTP. It learns all of it by RPC, as any client would. */
@NullMarked
package roost.web;

import org.jspecify.annotations.NullMarked;
