package roost.scan.selection;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import roost.api.Bytes;
import roost.scan.selection.Name.Allele;
import roost.scan.shuffle.Alleles;
import roost.scan.shuffle.MisplacedIds;
import roost.scan.shuffle.SpeltPlace;
import roost.scan.shuffle.VariantId;

/** Decides which names mean a joined variant, for sets, annotations, --extract and --condition. */
public final class VariantIdentity {
  /** Of one position's variants, a name means those that have the best claim. The best is last. */
  private enum Claim {
    /** The ID of a record without ALT, which counts for every variant here. */
    BORROWED_ID,
    TURNED_PLACE,
    ID,
    GUESSED_PLACE,
    /** The place where a batch knows REF. Where none does, an ID that spells both alleles. */
    EXACT
  }

  private record Claimed(Name name, Claim claim) {}

  private final SpeltPlace place;
  private final boolean hasAlt;
  private final boolean provisional;
  private final Map<String, Claimed> claims = new LinkedHashMap<>();

  /**
   * @param provisional whether every batch only guesses which allele is REF
   * @param ids those of its own records
   * @param borrowedIds those of the records without ALT that count for it
   */
  public VariantIdentity(
      Bytes key, Alleles alleles, boolean provisional, Set<String> ids, Set<String> borrowedIds) {
    place = VariantNames.place(key, alleles.ref(), alleles.alt());
    hasAlt = !alleles.hasNoAlt();
    this.provisional = provisional && hasAlt;
    claim(place(), Allele.ALT, provisional ? Claim.GUESSED_PLACE : Claim.EXACT);
    if (this.provisional && !alleles.isIndel()) {
      claim(place.turnedRound().toString(), Allele.REF, Claim.TURNED_PLACE);
    }
    ids.forEach(id -> addId(id, true));
    borrowedIds.forEach(id -> addId(id, false));
  }

  private void addId(String id, boolean own) {
    if (id.equals(VariantId.NONE)) {
      return;
    }
    List<String> names = VariantId.names(id);
    Claim plain = own ? Claim.ID : Claim.BORROWED_ID;
    boolean listsEachAlt =
        names.size() > 1
            && names.stream().map(SpeltAlleles::in).anyMatch(each -> each != null && isThis(each));
    if (names.size() > 1) {
      claim(VariantNames.usual(id), unlessKnown(Allele.RARER), plain);
    }
    for (String name : names) {
      String text = VariantNames.usual(name);
      SpeltAlleles spelt = SpeltAlleles.in(name);
      if (spelt == null || !hasAlt) {
        claim(text, unlessKnown(Allele.RARER), plain);
      } else if (isThis(spelt)) {
        boolean fits = provisional || spelt.has(place.ref(), place.alt());
        claim(text, alleleOf(spelt), own && fits ? Claim.EXACT : plain);
      } else if (!isAnotherAlt(spelt, listsEachAlt)) {
        claim(text, alleleOf(spelt), plain);
      }
    }
  }

  private boolean isThis(SpeltAlleles spelt) {
    return spelt.shortest().equals(place) || spelt.shortest().equals(place.turnedRound());
  }

  /** An ID of another position is otherwise one from before a liftover or a left-aligning. */
  private boolean isAnotherAlt(SpeltAlleles spelt, boolean listsEachAlt) {
    SpeltPlace other = spelt.shortest();
    return spelt.covers(place)
        || (listsEachAlt && Math.abs(other.position() - place.position()) < MisplacedIds.NEAR)
        || (other.ref().equals(place.ref())
            && !other.alt().equals(place.alt())
            && !mayBeShiftedInsertion(other));
  }

  private boolean mayBeShiftedInsertion(SpeltPlace other) {
    return place.alt().length() > 1 && place.alt().length() == other.alt().length();
  }

  private Allele alleleOf(SpeltAlleles spelt) {
    if (spelt.has(place.ref(), place.alt())) {
      return Allele.ALT;
    }
    SpeltPlace turned = place.turnedRound();
    return unlessKnown(spelt.has(turned.ref(), turned.alt()) ? Allele.REF : Allele.RARER);
  }

  private Allele unlessKnown(Allele allele) {
    return provisional ? allele : Allele.ALT;
  }

  private void claim(String text, Allele allele, Claim claim) {
    if (!claims.containsKey(text) || claims.get(text).claim().compareTo(claim) < 0) {
      claims.put(text, new Claimed(new Name(text, allele), claim));
    }
  }

  /** As CONTIG:POS:REF:ALT. */
  public String place() {
    return place.toString();
  }

  /** Takes all the variants at its position. */
  public List<Name> namesAmong(Collection<VariantIdentity> neighbours) {
    return claims.values().stream()
        .filter(own -> neighbours.stream().noneMatch(other -> other.beats(own)))
        .map(Claimed::name)
        .toList();
  }

  private boolean beats(Claimed other) {
    Claimed own = claims.get(other.name().text());
    return own != null && own.claim().compareTo(other.claim()) > 0;
  }
}
