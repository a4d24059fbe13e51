package roost.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import org.junit.jupiter.api.Test;

/** {@code roost each}, with the real tools. */
class EachTest extends AnalystsTools {
  @Test
  void plinkGivesTheBytesThatItDoesOnALocalDisk() throws Exception {
    String listing =
        run(
            """
            roost each --input /ann/c --match '*.bed' --with '{stem}.bim,{stem}.fam' --output /ann/qc \\
              -- plink2 --bfile {stem} --freq --out out/{path}
            for stem in large small/few; do
              plink2 --bfile c/$stem --freq --out local >/dev/null
              roost cat /ann/qc/$stem.afreq | cmp - local.afreq
            done
            roost get /ann/qc qc && find qc -mindepth 1 -printf '%P\\n' | sort
            roost du /ann/qc --json
            """);
    assertThat(listing)
        .startsWith("large.afreq\nlarge.log\nsmall\nsmall/few.afreq\nsmall/few.log\n{")
        .contains("\"files\":4");
  }

  @Test
  void bcftoolsSeeksByAnIndexBesideANamedFile() throws Exception {
    assertThat(
            run(
                """
                roost each --input /ann/c/large.vcf.gz --match '*' --with {}.tbi --stdout {stem}.txt \\
                  --output /ann/region -- bcftools view -H -r 1:5001-5010 {}
                roost cat /ann/region/large.txt | cmp - <(bcftools view -H -r 1:5001-5010 c/large.vcf.gz)
                roost cat /ann/region/large.txt | wc -l
                """))
        .isEqualTo("10\n");
  }

  @Test
  void aChildThatHoldsOnlyStdoutIsWaitedFor() throws Exception {
    assertThat(
            run(
                """
                roost each --input /ann/c --match few.bim --stdout late --output /ann/late \\
                  -- bash -c 'exec 2>/dev/null; (sleep 0.5; echo child) & echo parent'
                roost cat /ann/late/late
                """))
        .isEqualTo("parent\nchild\n");
  }

  @Test
  void aLargeFileIsAPlainOneAndIsNotCopied() throws Exception {
    assumeThat(HAS_FUSE).isTrue();
    assertThat(
            run(
                """
                roost each --input /ann/c --match large.bed --stdout kind --output /ann/kind \\
                  -- sh -c 'stat -c %F {}; stat -f -c %T {}; ! echo >>{}'
                roost cat /ann/kind/kind
                """))
        .startsWith("regular file\nfuse");
  }

  @Test
  void aRunSeesTheSameShellAndFolderWhateverItsInputsSize() throws Exception {
    assertThat(
            run(
                """
                cat >look <<'END'
                echo {1..3} "$SHLVL"
                mv "$1" moved 2>/dev/null || echo fixed
                find small -type f | sort
                END
                roost each --input /ann/c --match '*.bed' --ref /ann/c/small --file look --stdout {stem} \\
                  --output /ann/looks -- look {}
                roost cat /ann/looks/few | cmp - <(roost cat /ann/looks/large)
                roost cat /ann/looks/few
                """))
        .startsWith("1 2 3 ")
        .endsWith("\nfixed\nsmall/few.bed\nsmall/few.bim\nsmall/few.fam\n");
  }

  @Test
  void aProgramThatIsEndedFromOutsideGetsAnotherTry() throws Exception {
    assertThat(
            run(
                """
                roost each --input /ann/c --match few.bim --stdout said --output /ann/again \\
                  -- sh -c 'mkdir "$0" && kill -TERM $$; echo second' "$PWD/tried"
                roost cat /ann/again/said
                """))
        .isEqualTo("second\n");
  }

  @Test
  void aNameThatTheJobsEndWouldRemoveFailsItsRun() throws Exception {
    assertThat(
            run(
                """
                exits 1 roost each --input /ann/c --match few.bim --output /ann/no -- cp {} out/part-2000000000
                cat err
                """))
        .contains("has a name that is Roost's");
  }

  @Test
  void aReferenceWithAClosedSnapshotIsRefused() throws Exception {
    run(
        """
        roost put c/small /ann/closed && echo new | roost put - /ann/panel/new
        roost snapshot /ann/closed /ann/panel/frozen && roost share /ann/panel --read bob
        exits 5 roost each --conf bob.conf --input /bob/in --match c --ref /ann/panel --output /bob/no -- true
        """);
  }

  @Test
  void finishedRunsAreKeptIfTheOutputsPathIsTakenMeanwhile() throws Exception {
    assertThat(
            run(
                """
                copy() {
                  roost each --input /ann/c --match few.bim "$@" \\
                    -- sh -c 'cp {} out; until test -e "$0"; do sleep 0.1; done' "$PWD/taken"
                }
                job=$(copy --output /ann/taken --detach)
                echo note | roost put - /ann/taken/README && touch taken
                ! roost job wait $job >&2
                copy --output /ann/free --resume $job 2>&1
                """))
        .contains("kept 1 earlier runs");
  }

  @Test
  void oddNamesAreOnlyArgumentsAndComeOutUnchanged() throws Exception {
    assertThat(
            run(
                """
                roost each --input /ann/odd --match '*.dat' --output /ann/copied -- cp {} out/{path}.dat
                roost get /ann/copied copied && diff -r odd copied
                roost each --input /ann/odd --match 'part*' --output /ann/part -- cp {} out/{stem}
                roost cat /ann/part/part-00000 | cmp - odd/part-00000.dat
                exits 2 roost each --input /ann/odd --match '*' --output /ann/no -- sh -c 'cat {}'
                cat err
                """))
        .contains("/ann/odd/$(id).dat: the shell would misread");
  }

  @Test
  void aScriptGetsAFolderOfReferences() throws Exception {
    assertThat(
            run(
                """
                roost each --input /ann/c --match few.bim --ref /ann/c --file "$digest" --cpus 2 --memory 1m \\
                  --stdout sum --output /ann/sum -- sh -c 'digest.py c/small/few.bed; echo $OMP_NUM_THREADS'
                roost cat /ann/sum/sum
                """))
        .isEqualTo(run("\"$digest\" c/small/few.bed") + "2\n");
  }

  @Test
  void missingSiblingsAreNamedBeforeAnythingRuns() throws Exception {
    assertThat(
            run(
                """
                exits 3 roost each --input /ann/c --match '*.none' --output /ann/no -- true
                exits 3 roost each --input /ann/c --match '*.bed' --with {stem}.psam --output /ann/no -- true
                cat err
                """))
        .contains(
            "/ann/c/large.bed: it lacks large.psam", "/ann/c/small/few.bed: it lacks few.psam");
  }

  @Test
  void twoRunsThatWriteOneNameFailTheJob() throws Exception {
    for (int maps : new int[] {1, 11}) {
      assertThat(
              run(
                  """
                  exits 1 roost each --input /ann/odd --match '*' --maps %d --output /ann/no -- cp {} out/same; cat err
                  exits 3 roost ls /ann/no
                  """
                      .formatted(maps)))
          .contains("failed", "same", "out/{path}");
    }
  }

  @Test
  void aFailedJobNamesEveryBadFile() throws Exception {
    assertThat(
            run(
                """
                mkdir many && touch many/{100..399}-with-a-rather-long-name.in && echo good >many/good.in
                roost put many /ann/many
                exits 1 roost each --input /ann/many --match '*.in' --output /ann/no --maps 4 \\
                  -- sh -c 'cp {} out; test -s {} || { echo rotten; exit 3; }'
                grep -c '^  /ann/many/[0-9]' err
                grep -c -m1 'exited with status 3 | rotten' err
                exits 3 roost ls /ann/no
                """))
        .isEqualTo("300\n1\n");
  }

  @Test
  void aResumeRunsOnlyWhatIsMissingOrHasChanged() throws Exception {
    assertThat(
            run(
                """
                mkdir batch
                for n in {1..6}; do echo good >batch/$n.in; echo $n >batch/$n.side; done
                echo bad >batch/6.in
                roost put batch /ann/batch
                check() {
                  roost each --input /ann/batch --match '*.in' --with {stem}.side --output /ann/new/checked "$@" \\
                    -- sh -c 'echo {stem} >>"$0"; cp {stem}.side out/{stem}; grep -q good {}' "$PWD/ran"
                }
                exits 1 check
                job=$(grep -oP -- '--resume \\K\\d+' err)
                exits 3 roost ls /ann/new
                exits 5 roost each --input /bob/in --match c --resume $job --output /bob/x --conf bob.conf -- true

                roost rm --purge /ann/batch/5.in
                roost rm /ann/batch/2.side && echo changed | roost put - /ann/batch/2.side
                roost rm /ann/batch/6.in && echo good | roost put - /ann/batch/6.in
                rm ran && check --resume $job && sort -u ran
                roost get /ann/new/checked checked && grep -r . checked | sort

                roost rm -r /ann/new
                rm ran && check --resume $job --cmdenv OTHER=1 && sort -u ran | wc -l
                roost rm -r /ann/new
                roost rm -r --purge /ann/_checked.unfinished-$job
                exits 3 check --resume $job
                """))
        .isEqualTo(
            "2\n6\nchecked/1:1\nchecked/2:changed\nchecked/3:3\nchecked/4:4\nchecked/6:6\n5\n");
  }

  @Test
  void aResumeRunsAllAgainWithANewVersionOfAProgram() throws Exception {
    assertThat(
            run(
                """
                mkdir installed && echo 'test "$1" = few.bed && echo old' >installed/tool && chmod +x installed/tool
                use() {
                  roost each --input /ann/c --match '*.bed' --cmdenv PATH="$PWD/installed:$PATH" --stdout {stem} \\
                    --output /ann/versions "$@" -- bash -c 'tool {}'
                }
                exits 1 use
                echo 'echo new' >installed/tool
                use --resume "$(grep -oP -- '--resume \\K\\d+' err)"
                roost cat /ann/versions/few
                """))
        .isEqualTo("new\n");
  }

  @Test
  void aCancelledJobsFinishedRunsCountInAQuotaAndCanBeResumed() throws Exception {
    assertThat(
            run(
                """
                mkdir pair && echo 1234 >pair/quick && echo 5678 >pair/slow && roost put pair /ann/pair/in
                admin quota /ann/pair --bytes 1m >&2
                used() { roost quota /ann/pair --json | grep -oP '"path":"/ann/pair","bytes":\\K\\d+'; }
                copy() {
                  roost each --input /ann/pair/in --match '*' --output /ann/pair/out "$@" \\
                    -- sh -c 'cp {} out; until test {} = quick -o -e "$0"; do sleep 0.1; done' "$PWD/go"
                }
                job=$(copy --detach)
                await eval '(($(used) > 10))'
                roost job cancel $job >&2
                used
                touch go && copy --resume $job 2>&1 | grep -o 'kept 1 earlier runs'
                roost rm -r --purge /ann/pair/_out.unfinished-$job
                used
                """))
        .isEqualTo("20\nkept 1 earlier runs\n20\n");
  }

  @Test
  void usingTheCpuIsProgressAndWhatCannotBeStoredFailsItsRun() throws Exception {
    assertThat(
            run(
                """
                mkdir kinds
                echo 'timeout 5 sh -c "while :; do :; done"; true' >kinds/busy
                echo 'sleep 1000' >kinds/idle
                echo 'ln -s /etc/passwd out/link' >kinds/link
                echo 'touch out/$(printf "\\377")' >kinds/latin
                echo '(sleep 0.5; echo late >out/late) &' >kinds/late
                roost put kinds /ann/kinds
                exits 1 roost each --input /ann/kinds --match '*' --task-timeout 3 --output /ann/no -- sh {}
                cat err
                kept=$(grep -oP 'trash, as \\K[^ ]+(?=\\.)' err)
                roost restore $kept && roost cat $kept/late
                """))
        .contains(
            "failed on 3 of 5",
            "/idle: it used no CPU for 3 s",
            "/link: out/link is a link",
            "has a name that is not UTF-8",
            "\nlate\n");
  }

  @Test
  void aProgramOrAReservationThatNoWorkerHasFailsTheJob() throws Exception {
    assertThat(
            run(
                """
                exits 1 roost each --input /ann/c --match few.bed --output /ann/no -- no-such-tool {}
                cat err
                exits 1 roost each --input /ann/c --match few.bed --memory 900t --output /ann/no -- true
                cat err
                """))
        .contains("status 127 (not found", "Lower --memory");
  }

  @Test
  void aJobHasItsOwnersRightsAndQuotaAndReadsSnapshots() throws Exception {
    assertThat(
            run(
                """
                bob() { roost each --conf bob.conf --match few.fam --output /bob/seen "$@" -- cp {} out; }
                exits 5 bob --input /ann/c
                roost put c/small /ann/source && roost snapshot /ann/source /ann/frozen >&2
                roost rm /ann/source/few.fam
                roost share /ann/frozen --read bob >&2
                exits 5 bob --input /ann/frozen
                roost share /ann/source --read bob >&2
                exits 5 bob --input /ann/frozen --ref /ann/private
                admin quota /bob --bytes 100 >&2
                exits 5 bob --input /ann/frozen
                admin quota /bob --bytes none >&2
                bob --input /ann/frozen
                roost cat /bob/seen/few.fam --conf bob.conf | cmp - c/small/few.fam
                roost rm --purge /ann/source/few.fam >&2
                exits 3 roost each --input /ann/frozen --match few.fam --output /ann/no -- true
                admin audit --who bob --path /ann/frozen
                """))
        .contains("job", "roost each");
  }

  @Test
  void aRunGivesTheSameBytesThroughTheDeathsOfItsWorkerAndTheLeader() throws Exception {
    String sum =
        run(
            """
            job=$(roost each --input /ann/c --match large.bed --file "$digest" --stdout sum --output /ann/through \\
              --detach -- sh -c 'pwd >"$0.place"; exec digest.py {} "$0"' "$PWD/gate")
            await test -e gate.reached
            kill -KILL $(pid_of "n.get('leader') or '/' + n['name'] + '/' in '$(cat gate.place)'")
            touch gate
            roost job wait $job
            roost cat /ann/through/sum
            """);
    cluster.startNodes();
    assertThat(sum).isEqualTo(run("\"$digest\" c/large.bed"));
  }
}
