/** Turns VCF text into packed genotypes. Knows nothing of phenotypes. */
@NullMarked
package roost.scan.vcf;

import org.jspecify.annotations.NullMarked;
