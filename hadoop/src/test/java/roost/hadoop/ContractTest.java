package roost.hadoop;

import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.contract.AbstractContractBulkDeleteTest;
import org.apache.hadoop.fs.contract.AbstractContractContentSummaryTest;
import org.apache.hadoop.fs.contract.AbstractContractCopyFromLocalTest;
import org.apache.hadoop.fs.contract.AbstractContractCreateTest;
import org.apache.hadoop.fs.contract.AbstractContractDeleteTest;
import org.apache.hadoop.fs.contract.AbstractContractGetFileStatusTest;
import org.apache.hadoop.fs.contract.AbstractContractMkdirTest;
import org.apache.hadoop.fs.contract.AbstractContractOpenTest;
import org.apache.hadoop.fs.contract.AbstractContractRenameTest;
import org.apache.hadoop.fs.contract.AbstractContractRootDirectoryTest;
import org.apache.hadoop.fs.contract.AbstractContractSeekTest;
import org.apache.hadoop.fs.contract.AbstractContractVectoredReadTest;
import org.apache.hadoop.fs.contract.AbstractFSContract;
import org.junit.jupiter.api.Nested;

/** Hadoop's own tests of a file system. */
class ContractTest {
  @Nested
  class BulkDelete extends AbstractContractBulkDeleteTest {

    @Override
    protected AbstractFSContract createContract(Configuration conf) {
      return new RoostContract();
    }
  }

  @Nested
  class ContentSummary extends AbstractContractContentSummaryTest {

    @Override
    protected AbstractFSContract createContract(Configuration conf) {
      return new RoostContract();
    }
  }

  @Nested
  class CopyFromLocal extends AbstractContractCopyFromLocalTest {

    @Override
    protected AbstractFSContract createContract(Configuration conf) {
      return new RoostContract();
    }
  }

  @Nested
  class Create extends AbstractContractCreateTest {

    @Override
    protected AbstractFSContract createContract(Configuration conf) {
      return new RoostContract();
    }
  }

  @Nested
  class Delete extends AbstractContractDeleteTest {

    @Override
    protected AbstractFSContract createContract(Configuration conf) {
      return new RoostContract();
    }
  }

  @Nested
  class GetFileStatus extends AbstractContractGetFileStatusTest {

    @Override
    protected AbstractFSContract createContract(Configuration conf) {
      return new RoostContract();
    }
  }

  @Nested
  class Mkdir extends AbstractContractMkdirTest {

    @Override
    protected AbstractFSContract createContract(Configuration conf) {
      return new RoostContract();
    }
  }

  @Nested
  class Open extends AbstractContractOpenTest {

    @Override
    protected AbstractFSContract createContract(Configuration conf) {
      return new RoostContract();
    }
  }

  @Nested
  class Rename extends AbstractContractRenameTest {

    @Override
    protected AbstractFSContract createContract(Configuration conf) {
      return new RoostContract();
    }
  }

  @Nested
  class RootDirectory extends AbstractContractRootDirectoryTest {

    @Override
    protected AbstractFSContract createContract(Configuration conf) {
      return new RoostContract();
    }
  }

  @Nested
  class Seek extends AbstractContractSeekTest {

    @Override
    protected AbstractFSContract createContract(Configuration conf) {
      return new RoostContract();
    }
  }

  @Nested
  class VectoredRead extends AbstractContractVectoredReadTest {
    VectoredRead(String bufferType) {
      super(bufferType);
    }

    @Override
    protected AbstractFSContract createContract(Configuration conf) {
      return new RoostContract();
    }
  }
}
