<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>roost</groupId>
    <artifactId>roost</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>roost-formats</artifactId>
  <description>Plain, gzip and BGZF text as job input</description>

  <dependencies>
    <dependency>
      <groupId>roost</groupId>
      <artifactId>roost-api</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.fulcrumgenomics</groupId>
      <artifactId>jlibdeflate</artifactId>
      <version>0.1.0</version>
    </dependency>
  </dependencies>
</project>
