package mount

import (
	"os"
	"os/exec"
	"path/filepath"
)

const snakefile = `
rule all:
    input: "counts.txt"
rule index:
    input: "ref.fa"
    output: "ref.fa.bwt"
    shell: "bwa index {input}"
rule align:
    input: "ref.fa.bwt", reads="reads_{n}.fq.gz"
    output: temp("aligned/{n}.bam")
    shell: "bwa mem ref.fa {input.reads} | samtools sort -m 1M --no-PG -o {output}"
rule merge:
    input: expand("aligned/{n}.bam", n=[1, 2])
    output: protected("merged.bam"), "merged.bam.bai"
    shell: "samtools merge -p --no-PG merged.bam {input} && samtools index merged.bam"
rule report:
    input: "merged.bam"
    output: directory("report")
    shadow: "shallow"
    shell: "mkdir -p {output}/flags && samtools flagstat {input} > {output}/flags/all.txt"
rule count:
    input: "merged.bam", "merged.bam.bai", "report"
    output: "counts.txt"
    shell: "samtools view merged.bam lambda:1000-9000 > {output}"
`

// realTools runs a workflow whose work folder is on a mount, and compares its results with those of a local run.
func realTools(p *place) {
	a, b := p.twoMounts()
	local, home := p.TempDir(), p.TempDir()
	shell := func(dir, script string) {
		cmd := exec.CommandContext(p.Context(), "bash", "-euxo", "pipefail", "-c", script)
		cmd.Dir = dir
		cmd.Env = []string{"PATH=/usr/bin:/bin", "HOME=" + home, "AWS_EC2_METADATA_DISABLED=true", "EXAMPLES=/usr/share/doc/bowtie2/examples", "LOCAL=" + local}
		if output, err := cmd.CombinedOutput(); err != nil {
			p.Fatalf("%v:\n%s", err, output)
		}
	}
	for _, dir := range []string{local, a.dir} {
		p.must(os.WriteFile(filepath.Join(dir, "Snakefile"), []byte(snakefile), 0o644))
		shell(dir, `
			zcat $EXAMPLES/reference/lambda_virus.fa.gz | sed '1c>lambda' > ref.fa
			cp $EXAMPLES/reads/reads_[12].fq.gz .
			snakemake --cores 2`)
	}
	shell(b.dir, `
		test -s counts.txt
		cmp counts.txt $LOCAL/counts.txt
		cmp merged.bam $LOCAL/merged.bam
		diff -r report $LOCAL/report
		test "$(stat -c %a merged.bam)" = "$(stat -c %a $LOCAL/merged.bam)"
		snakemake --cores 2 2>&1 | grep 'Nothing to be done'
		mv .snakemake records
		rm -r records`)
}
